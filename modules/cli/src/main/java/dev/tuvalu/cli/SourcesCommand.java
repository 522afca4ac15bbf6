package dev.tuvalu.cli;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.CharMatcher;
import dev.tuvalu.api.Fingerprint;
import dev.tuvalu.api.SourceNames;
import dev.tuvalu.api.v1.Source;
import dev.tuvalu.api.v1.UpdateSourcesRequest;
import dev.tuvalu.cli.local.ClusterEndpoint;
import dev.tuvalu.client.TuvaluClient;
import dev.tuvalu.kafka.ConsumerStates;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "sources",
        description = "Lists, moves or removes the cluster's offsets of Kafka partitions and other sources.")
final class SourcesCommand extends Subcommand {
    private static final Pattern ASSIGNMENT = Pattern.compile("(.+)=([0-9]{1,18})");

    @Mixin
    private final ClusterOptions cluster = new ClusterOptions();

    @Option(
            names = "--set",
            arity = "1..*",
            paramLabel = "NAME=OFFSET",
            description = "A lower offset trains records again, and a higher one skips records.")
    private List<String> assignments = new ArrayList<>();

    @Option(
            names = "--remove",
            arity = "1..*",
            paramLabel = "NAME",
            description = "Removes the offsets of sources that are no longer read.")
    private List<String> removedNames = new ArrayList<>();

    @Override
    public Integer call() throws IOException {
        UpdateSourcesRequest.Builder update = createUpdate();
        List<String> names = Stream.concat(update.getSourcesList().stream().map(Source::getName), removedNames.stream())
                .toList();
        ClusterEndpoint endpoint = cluster.resolveEndpoint();
        try (var client = TuvaluClient.connect(endpoint.seedUrls(), endpoint.createCommandSettings())) {
            if (!names.isEmpty()) {
                Map<Fingerprint, Source> sources =
                        SourceNames.indexSources(client.listSources().join().getSourcesList());
                names.forEach(name -> checkArgument(
                        sources.containsKey(SourceNames.getFingerprint(name))
                                || name.equals(SourceNames.LOST_FINGERPRINTS_MARKER),
                        "The cluster has no source \"%s\"",
                        name));
                update.getSourcesBuilderList()
                        .forEach(source -> keepProgress(
                                source,
                                sources.get(SourceNames.getFingerprint(source.getName())),
                                client.getTopology().getClusterVersion()));
                client.updateSources(update.build()).join();
            }
            for (Source source : client.listSources().join().getSourcesList()) {
                // Any sender chooses a name, so its control characters must not reach a terminal.
                getOutput()
                        .printf(
                                "%s\t%d%n",
                                CharMatcher.javaIsoControl().replaceFrom(source.getName(), '?'), source.getOffset());
            }
        }
        return ExitCode.OK;
    }

    /** The records from the new offset on are validated again, and a rewind of a dead-letter topic trains its records again. */
    private static void keepProgress(Source.Builder source, @Nullable Source stored, int clusterVersion) {
        if (stored == null) {
            return;
        }
        stored.getRejectedRecordsList().stream()
                .filter(record -> record.getOffset() < source.getOffset())
                .forEach(source::addRejectedRecords);
        source.setState(ConsumerStates.moveOffset(stored, source.getOffset(), clusterVersion));
    }

    private UpdateSourcesRequest.Builder createUpdate() {
        var update = UpdateSourcesRequest.newBuilder()
                .setBatchId(UUID.randomUUID().toString())
                .addAllRemovedNames(removedNames);
        for (String assignment : assignments) {
            Matcher parts = ASSIGNMENT.matcher(assignment);
            checkArgument(parts.matches(), "--set is \"%s\"; expected NAME=OFFSET", assignment);
            update.addSourcesBuilder().setName(parts.group(1)).setOffset(Long.parseLong(parts.group(2)));
        }
        return update;
    }
}
