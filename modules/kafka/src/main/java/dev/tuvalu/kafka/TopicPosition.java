package dev.tuvalu.kafka;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableMap;
import java.time.Instant;
import java.time.format.DateTimeParseException;

/** Selects an offset in all or some partitions of a topic. */
public sealed interface TopicPosition {
    record Start() implements TopicPosition {}

    record End() implements TopicPosition {}

    /** The first record whose timestamp is at least {@code time}, or else the end. */
    record Time(Instant time) implements TopicPosition {}

    record Offsets(ImmutableMap<Integer, Long> byPartition) implements TopicPosition {}

    static TopicPosition parsePosition(String text) {
        try {
            return switch (text) {
                case "start" -> new Start();
                case "end" -> new End();
                default -> text.contains("=") ? parseOffsets(text) : new Time(Instant.parse(text));
            };
        } catch (IllegalArgumentException | DateTimeParseException error) {
            throw new IllegalArgumentException(
                    "\"%s\" is not start, end, a time such as 2030-01-31T12:00:00Z, or distinct partitions with offsets such as 0=120,1=95"
                            .formatted(text),
                    error);
        }
    }

    private static Offsets parseOffsets(String text) {
        checkArgument(!text.contains("-"));
        var offsets = ImmutableMap.<Integer, Long>builder();
        Splitter.on(',')
                .withKeyValueSeparator('=')
                .split(text)
                .forEach((partition, offset) -> offsets.put(Integer.parseInt(partition), Long.parseLong(offset)));
        return new Offsets(offsets.buildOrThrow());
    }
}
