package dev.tuvalu.cli.evaluate;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.core.data.EventBatch;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.node.Configuration;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class QuantityDetectorTest {
    @Test
    void notesOnlyManyValuesWithAQuantitysNameOrEffect() {
        Schema schema = Schema.fromConfig(Configuration.loadConfig(
                null,
                List.of(
                        "model.features=[user,clip,author,category,fans,wait_ms,age_days,price]",
                        "features.price.type=number")));
        var detector = new QuantityDetector(schema);
        var events = new EventBatch(schema);
        var random = new Random(1);

        for (int event = 0; event < 20_000; event++) {
            long user = (long) Math.pow(10_000, random.nextDouble());
            long fans = random.nextInt(100_000);
            // The few most frequent users have an effect too.
            boolean positive = random.nextDouble() < (fans < 30_000 ? 0.5 : 0.15) + (user < 8 ? 0.4 : 0);
            events.add(
                    new long[] {
                        user, random.nextLong(), event, event % 40, fans, random.nextInt(9000), event % 30, event
                    },
                    positive);
            detector.addLastEvent(events);
        }

        assertThat(detector.listNotices())
                .satisfiesExactly(
                        notice -> assertThat(notice)
                                .startsWith("fans looks like a quantity")
                                .contains("features.fans.type = number"),
                        notice -> assertThat(notice).startsWith("wait_ms looks like a quantity"));
    }
}
