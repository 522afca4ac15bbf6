package dev.tuvalu.cli.local;

import static org.assertj.core.api.Assertions.assertThat;

import com.typesafe.config.Config;
import com.typesafe.config.ConfigFactory;
import java.util.Map;
import org.junit.jupiter.api.Test;

class MachineDefaultsTest {
    @Test
    void twoCoresGetFewerLogsAndLongerDurations() {
        Config defaults = MachineDefaults.selectDefaults(2);

        assertThat(defaults.getInt("cluster.shards"))
                .isLessThan(ConfigFactory.defaultReference().getInt("cluster.shards"));
        assertThat(defaults.withoutPath("cluster").withoutPath("node").entrySet())
                .isNotEmpty()
                .allSatisfy(entry -> assertThat(defaults.getDuration(entry.getKey()))
                        .isGreaterThan(ConfigFactory.defaultReference().getDuration(entry.getKey())));
    }

    @Test
    void threeCoresChangeOnlyTheWarmUp() {
        assertThat(MachineDefaults.selectDefaults(3).entrySet())
                .extracting(Map.Entry::getKey)
                .containsExactly("node.warm_up_requests");
    }
}
