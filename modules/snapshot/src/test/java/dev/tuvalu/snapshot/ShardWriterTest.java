package dev.tuvalu.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.tuvalu.api.v1.OperationState;
import dev.tuvalu.api.v1.RestoreRowsRequest;
import dev.tuvalu.api.v1.RestoreRowsResponse;
import dev.tuvalu.api.v1.RowOperation;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ShardWriterTest {
    private static final long RESTORE_ID = 7;

    /** The sequence numbers of all calls, and the owner's. */
    private final List<Long> sentSequences = new ArrayList<>();

    private long ownerSequence;

    @Test
    void repeatsTheSuccessorsOfALostOperationAndThenFillsItsWindowAgain() {
        var writer = new ShardWriter(
                Reflection.newProxy(ClusterModel.class, (_, method, arguments) -> {
                    long sequence =
                            ((RestoreRowsRequest) arguments[0]).getOperation().getRestoreSequence();
                    sentSequences.add(sequence);
                    if (method.getName().equals("restoreRows")) {
                        return applyOperation(sequence);
                    }
                    return sequence == 2
                            ? CompletableFuture.failedFuture(new IOException("lost"))
                            : CompletableFuture.completedFuture(applyOperation(sequence));
                }),
                0,
                RESTORE_ID);

        IntStream.range(0, 8).forEach(_ -> writer.sendOperation(RowOperation.getDefaultInstance()));

        assertThat(writer.waitUntilCommitted()).isEqualTo(8);
        assertThat(sentSequences).containsExactly(1L, 2L, 3L, 4L, 2L, 3L, 4L, 5L, 6L, 7L, 8L);
    }

    private RestoreRowsResponse applyOperation(long sequence) {
        ownerSequence += sequence == ownerSequence + 1 ? 1 : 0;
        return RestoreRowsResponse.newBuilder()
                .setVersion(ownerSequence)
                .setOperationState(
                        OperationState.newBuilder().setRestoreId(RESTORE_ID).setRestoreSequence(ownerSequence))
                .build();
    }
}
