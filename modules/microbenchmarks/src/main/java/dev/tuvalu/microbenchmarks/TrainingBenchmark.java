package dev.tuvalu.microbenchmarks;

import com.typesafe.config.Config;
import com.typesafe.config.ConfigFactory;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.model.learning.Evaluator;
import dev.tuvalu.model.learning.Quality;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/**
 * Trains a new model on one thread, table and dense network included, and prints the events per CPU second of the whole
 * process. Arguments: the row count, the event count, the event rate, and optionally a file to which the same events
 * are written in Vowpal Wabbit's format.
 */
public final class TrainingBenchmark {
    private static final int ROUND_COUNT = 4;

    private TrainingBenchmark() {}

    public static void main(String[] arguments) throws IOException {
        var events = new SyntheticEvents(Long.parseLong(arguments[0]), Integer.parseInt(arguments[1]));
        long eventsPerSecond = Long.parseLong(arguments[2]);
        if (arguments.length > 3) {
            writePeerFile(events, Path.of(arguments[3]));
        }
        Config config = ConfigFactory.load();
        Schema schema = Schema.fromConfig(config);
        for (int round = 0; round < ROUND_COUNT; round++) {
            Duration startCpuTime = getCpuTime();
            try (var evaluator = new Evaluator(schema, config, SyntheticEvents.TICK)) {
                for (int event = 0; event < events.getEventCount(); event++) {
                    events.addEvent(schema, event, evaluator.startEvent(1000L * event / eventsPerSecond));
                }
                Quality quality = evaluator.finish().getFirst();
                System.out.printf(
                        "Tuvalu%s: %d events per CPU second, log loss %.4f%n",
                        round == 0 ? " (with compilation)" : "",
                        1000
                                * quality.eventCount()
                                / getCpuTime().minus(startCpuTime).toMillis(),
                        quality.logLoss());
            }
        }
    }

    private static Duration getCpuTime() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
    }

    private static void writePeerFile(SyntheticEvents events, Path file) throws IOException {
        try (var writer = new PrintWriter(Files.newBufferedWriter(file))) {
            events.replayEvents(
                    1,
                    (ids, positive, _) -> writer.println((positive ? 1 : -1) + " |u u" + ids[0] + " |c c" + ids[1]
                            + " |a a" + ids[2] + " |g g" + ids[3]));
            if (writer.checkError()) {
                throw new IOException("Cannot write the events to " + file);
            }
        }
    }
}
