package dev.tuvalu.node.recovery;

import static dev.tuvalu.node.recovery.ShardRepair.computeVersion;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class ShardRepairTest {
    private static final long CLOCK_EPOCH = 200_000_000;
    private static final long BACKUP_VERSION = 500;
    private static final long STEPS_PER_MINUTE = 60_000;

    @Test
    void versionExceedsThoseOfTheRepairsThatABackupLacks() {
        long version = BACKUP_VERSION;
        for (int minute = 0; minute < 3; minute++) {
            version = computeVersion(version, CLOCK_EPOCH + 60L * minute) + STEPS_PER_MINUTE;
        }

        assertThat(computeVersion(BACKUP_VERSION, CLOCK_EPOCH + 180)).isGreaterThan(version);
    }

    @Test
    void versionExceedsTheLostStepsIfTheClockIsBehind() {
        long version = computeVersion(BACKUP_VERSION, CLOCK_EPOCH);

        assertThat(computeVersion(version, CLOCK_EPOCH - 3600)).isGreaterThan(version + 60 * STEPS_PER_MINUTE);
    }
}
