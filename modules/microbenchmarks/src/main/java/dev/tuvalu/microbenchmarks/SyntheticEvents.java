package dev.tuvalu.microbenchmarks;

import dev.tuvalu.core.data.EventBatch;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.workload.Population;
import dev.tuvalu.workload.TrafficGenerator;
import dev.tuvalu.workload.TrafficMix;
import java.time.Duration;

/** A fixed sequence of peak-traffic events in memory, so that generating them is not part of a measurement. */
final class SyntheticEvents {
    /** The default of {@code trainer.batch_interval}. */
    static final Duration TICK = Duration.ofMillis(10);

    interface EventConsumer {
        void addEvent(long[] ids, boolean positive, long timestampMillis);
    }

    private final EventBatch events = new EventBatch(Population.FEATURES.size());

    SyntheticEvents(long rowCount, int eventCount) {
        new TrafficGenerator(new Population(rowCount, 1), TrafficMix.PEAK, 2).addEvents(events, eventCount);
    }

    int getEventCount() {
        return events.getSize();
    }

    /** Adds one event. A further feature lists the clips of other events, and a further objective has another's label. */
    void addEvent(Schema schema, int event, EventBatch target) {
        for (int feature = 0; feature < schema.getFeatureCount(); feature++) {
            if (feature < Population.FEATURES.size()) {
                target.addId(feature, events.getColumn(feature)[event]);
                continue;
            }
            int idCount = schema.getFeature(feature).getMaxIdCount();
            for (int index = 0; index < idCount; index++) {
                target.addId(
                        feature,
                        events.getColumn(Population.CLIP)[(int) (((long) event * idCount + index) % getEventCount())]);
            }
        }
        int positiveMask = events.getLabels()[event];
        for (int objective = 1; objective < schema.getObjectiveCount(); objective++) {
            positiveMask |= events.getLabels()[(event + objective) % getEventCount()] << objective;
        }
        target.finishEvent(positiveMask, 0, 1);
    }

    void replayEvents(long eventsPerSecond, EventConsumer consumer) {
        replayEvents(events, 0, eventsPerSecond, consumer);
    }

    /** Replays a batch that follows {@code previousEventCount} events of a stream. */
    static void replayEvents(EventBatch events, long previousEventCount, long eventsPerSecond, EventConsumer consumer) {
        var ids = new long[Population.FEATURES.size()];
        for (int event = 0; event < events.getSize(); event++) {
            for (int feature = 0; feature < ids.length; feature++) {
                ids[feature] = events.getColumn(feature)[event];
            }
            consumer.addEvent(
                    ids, events.getLabels()[event] == 1, 1000 * (previousEventCount + event) / eventsPerSecond);
        }
    }
}
