package dev.tuvalu.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tuvalu.storage.proto.CoordinatorStop;
import dev.tuvalu.storage.proto.StopClaim;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StopWitnessTest {
    private static final DiskRecord RECORD = DiskRecord.createInitial("a:1", "cluster");
    private static final StopClaim CLAIM = StopClaim.newBuilder()
            .setStop(CoordinatorStop.newBuilder().setRunId(1).addWitnesses(RECORD.node()))
            .setRunId(2)
            .setMachine("b")
            .build();

    @TempDir
    private Path directory;

    @BeforeEach
    void writeRecord() throws IOException {
        RECORD.write(directory);
    }

    @Test
    void confirmsOneSuccessorOfAStopAcrossRestarts() throws IOException {
        assertThat(isConfirmed(CLAIM)).isTrue();
        assertThat(isConfirmed(CLAIM.toBuilder().setRunId(3).build())).isFalse();
        assertThat(isConfirmed(CLAIM)).isTrue();
    }

    @Test
    void confirmsNothingOnTheCoordinatorsMachineOrFromAnotherDisk() throws IOException {
        assertThat(isConfirmed(CLAIM.toBuilder().setMachine("a").build())).isFalse();
        RECORD.markUnproven().write(directory);
        assertThat(isConfirmed(CLAIM)).isFalse();
        DiskRecord.createInitial("a:2", "cluster").write(directory);
        assertThat(isConfirmed(CLAIM)).isFalse();
    }

    @Test
    void confirmsNothingAfterItsClaimsWereCorrupted() throws IOException {
        assertThat(isConfirmed(CLAIM)).isTrue();
        Path file = directory.resolve("claimed-stops");
        byte[] content = Files.readAllBytes(file);
        content[content.length - 1] ^= 1;
        Files.write(file, content);

        assertThatThrownBy(() -> isConfirmed(CLAIM)).hasMessageContaining("claimed-stops is corrupt");
    }

    private boolean isConfirmed(StopClaim claim) throws IOException {
        return new StopWitness(directory, "a").confirmClaim(claim).isPresent();
    }
}
