package dev.tuvalu.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import com.typesafe.config.Config;
import com.typesafe.config.ConfigFactory;
import dev.tuvalu.core.data.Schema;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IngestSettingsTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 64, 256})
    void recentEntriesOfAllPartitionsTakeUnderAFifthOfTheHeap(int partitionCount) {
        Config config = ConfigFactory.parseString("cluster.partitions = " + partitionCount)
                .withFallback(ConfigFactory.defaultReference());

        IngestSettings settings = IngestSettings.fromConfig(config, Schema.fromConfig(config));

        assertThat((settings.getWindowBytes() + settings.getSummaryBytes()) * partitionCount)
                .isPositive()
                .isLessThan(Runtime.getRuntime().maxMemory() / 5);
    }
}
