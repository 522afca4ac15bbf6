package dev.tuvalu.simulation;

import com.typesafe.config.Config;
import com.typesafe.config.ConfigFactory;
import com.typesafe.config.ConfigRenderOptions;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.core.proto.Role;
import dev.tuvalu.node.Configuration;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Applies schemas one after the other, as {@code tuvalu schema} does: two that append features of every kind and objectives, and then
 * some that disable and enable a feature. Most requests use the fields of the last finished change, and the others those of an earlier one.
 */
final class SchemaTraffic {
    /** Only imports give it rows, so the expected event counts do not depend on when a worker learns of a change. */
    static final String TOGGLED_FEATURE = "toggled";

    private static final int TOGGLE_COUNT = 4;

    private final SimulatedCluster cluster;
    private final Traffic traffic;

    /** The overrides of the initial schema and of each change. */
    private final List<List<String>> stages;

    private final List<Schema> finishedSchemas = new ArrayList<>();
    private final Set<String> finishedNodes = new HashSet<>();

    SchemaTraffic(SimulatedCluster cluster, Traffic traffic, ClusterSpec spec) {
        this.cluster = cluster;
        this.traffic = traffic;
        stages = listStages(spec);
        finishedSchemas.add(Schema.fromConfig(cluster.getConfig()));
    }

    /** Returns the overrides of the last schema, with the cluster's row width. */
    static List<String> listFinalOverrides(ClusterSpec spec) {
        int biasCount = Schema.fromConfig(Configuration.loadConfig(null, spec.overrides()))
                .biasCount();
        return addOverrides(listStages(spec).getLast(), "model.bias_count=" + biasCount);
    }

    void start() {
        var random = cluster.getSimulator().getRandom();
        traffic.repeatAction(
                Duration.ofMillis(100),
                () -> traffic.getRequests()
                        .setSchema(
                                random.nextInt(4) == 0
                                        ? finishedSchemas.get(random.nextInt(finishedSchemas.size()))
                                        : finishedSchemas.getLast()));
        cluster.getSimulator().schedule(Duration.ofMillis(random.nextLong(6000)), this::applyNextSchema);
    }

    boolean isFinished() {
        return finishedSchemas.size() == stages.size();
    }

    /** Returns the schema keys of a node's file after the last finished change. */
    String renderFinishedSchema() {
        return renderSchema(finishedSchemas.size() - 1);
    }

    private void applyNextSchema() {
        int stage = finishedSchemas.size();
        List<SimulatedNode> members = cluster.listNodes().stream()
                .filter(node ->
                        node.getRole() != Role.COORDINATOR && cluster.getView().findMember(node.getName()) != null)
                .toList();
        Duration delay = Duration.ofMillis(100);
        if (!members.isEmpty() && members.stream().allMatch(node -> finishedNodes.contains(node.getName()))) {
            finishedSchemas.add(Schema.fromConfig(Configuration.loadConfig(null, stages.get(stage))));
            finishedNodes.clear();
            delay = Duration.ofMillis(cluster.getSimulator().getRandom().nextLong(2000));
        } else {
            for (SimulatedNode node : members) {
                var _ = cluster.getClient()
                        .applySchema(node, renderSchema(stage), () -> stage == finishedSchemas.size())
                        .thenAccept(isInEffect -> {
                            if (isInEffect && stage == finishedSchemas.size()) {
                                finishedNodes.add(node.getName());
                            }
                        });
            }
        }
        if (!isFinished()) {
            cluster.getSimulator().schedule(delay, this::applyNextSchema);
        }
    }

    private String renderSchema(int stage) {
        Config supplied = Configuration.parseConfig(null, stages.get(stage));
        return Stream.of("model", "features", "objectives")
                .map(supplied::withOnlyPath)
                .reduce(ConfigFactory.empty(), Config::withFallback)
                .root()
                .render(ConfigRenderOptions.concise());
    }

    private static List<List<String>> listStages(ClusterSpec spec) {
        Config initial = Configuration.loadConfig(null, spec.overrides());
        String features = String.join(",", initial.getStringList("model.features"));
        List<String> initialObjectives = initial.getStringList("model.objectives");
        String objectives = initialObjectives.isEmpty() ? "finish" : String.join(",", initialObjectives);
        var stages = new ArrayList<>(List.of(spec.overrides()));
        stages.add(addOverrides(
                stages.getLast(),
                "model.features=[%s,hour,toggled]".formatted(features),
                "model.objectives=[%s,comment]".formatted(objectives),
                "features.hour={side=request,optional=true,ttl=2s}",
                "features.toggled.optional=true"));
        stages.add(addOverrides(
                stages.getLast(),
                "model.features=[%s,hour,toggled,logged,related,rating]".formatted(features),
                "model.objectives=[%s,comment,dwell]".formatted(objectives),
                "objectives.dwell.max_value=30",
                "features.logged={optional=true,enabled=false,id_type=string}",
                "features.related={optional=true,table=clip,max_ids=2}",
                "features.rating={optional=true,type=number}"));
        for (int toggle = 0; toggle < TOGGLE_COUNT; toggle++) {
            stages.add(addOverrides(stages.getLast(), "features.toggled.enabled=" + (toggle % 2 == 1)));
        }
        return stages;
    }

    private static List<String> addOverrides(List<String> overrides, String... added) {
        return Stream.concat(overrides.stream(), Stream.of(added)).toList();
    }
}
