package dev.tuvalu.cli;

import dev.tuvalu.snapshot.rollback.ModelRollback;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.security.SecureRandom;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

@Command(name = "rollback", description = "Undoes the events of a recent period, and keeps all others.")
final class RollbackCommand extends Subcommand {
    static final class TimeConverter implements ITypeConverter<Instant> {
        @Override
        public Instant convert(String text) {
            try {
                return OffsetDateTime.parse(text).toInstant();
            } catch (DateTimeParseException _) {
                throw new TypeConversionException(
                        "'%s' is not an ISO 8601 time with an offset, such as 2030-01-31T12:00:00Z".formatted(text));
            }
        }
    }

    @Option(
            names = "--to",
            paramLabel = "TIME",
            required = true,
            converter = TimeConverter.class,
            description = "The start of the period, such as 2030-01-31T12:00:00Z. It must be within log.retention.")
    private Instant to = Instant.EPOCH;

    @Option(
            names = "--resume-at",
            paramLabel = "TIME",
            converter = TimeConverter.class,
            description = "The end of the period. Default: the start of this command.")
    private Instant resumeAt =
            Instant.ofEpochMilli(ManagementFactory.getRuntimeMXBean().getStartTime());

    @Option(
            names = "--allow-incomplete",
            description = "Returns to a time at which another rollback was incomplete; its missing events stay lost.")
    private boolean allowIncomplete;

    @Mixin
    private final ClusterOptions cluster = new ClusterOptions();

    @Mixin
    private final TimeoutOption timeout = new TimeoutOption();

    @Override
    public Integer call() throws IOException {
        try (var model = new RemoteModel(cluster.resolveEndpoint(), timeout.getTimeout())) {
            var rollback = new ModelRollback(
                    model, new ModelRollback.Options(to, resumeAt, allowIncomplete), new SecureRandom());
            getOutput().printf("Rolling back with --to %s --resume-at %s.%n", to, resumeAt);
            getOutput().flush();
            model.disablePacing();
            ModelRollback.Result result = rollback.rollBackModel();
            getOutput()
                    .printf(
                            "%d rows and the dense network were rewound, and %d events were trained again. Every ready replica reflects that.%n",
                            result.rowCount(), result.retrainedEventCount());
        }
        return ExitCode.OK;
    }
}
