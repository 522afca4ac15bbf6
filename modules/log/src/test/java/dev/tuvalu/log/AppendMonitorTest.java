package dev.tuvalu.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.core.storage.LedgerStore;
import dev.tuvalu.core.storage.LedgerStore.EnsembleUnreachableException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AppendMonitorTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void failedCreationIsAStallOnlyIfTheEnsembleWasUnreachable(boolean isEnsembleUnreachable) {
        var creation = new CompletableFuture<LedgerStore.LedgerWriter>();
        var clockNanos = new AtomicLong();
        var monitor = new AppendMonitor(Reflection.newProxy(LedgerStore.class, (_, _, _) -> creation), clockNanos::get);
        var _ = monitor.create(new LedgerStore.LedgerLabel("/logs/test", 0));
        clockNanos.set(1000);

        creation.completeExceptionally(
                isEnsembleUnreachable
                        ? new EnsembleUnreachableException("No storage node has responded")
                        : new TuvaluException(ErrorCode.UNAVAILABLE, "The coordinators have no quorum"));

        assertThat(monitor.getStall()).isEqualTo(Duration.ofNanos(isEnsembleUnreachable ? 1000 : 0));
    }
}
