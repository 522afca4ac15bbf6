package dev.tuvalu.frontend.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tuvalu.api.ByteBudget;
import dev.tuvalu.api.TuvaluException;
import org.junit.jupiter.api.Test;

class ReservationTest {
    private static final int LIMIT_BYTES = 64 * Reservation.MAX_SMALL_BYTES;

    private final ByteBudget budget = new ByteBudget("the budget", LIMIT_BYTES);

    @Test
    void oneRequestAboveTheBudgetRunsBesideSmallRequests() {
        Reservation before = reserveBytes(Reservation.MIN_BYTES);
        Reservation large = reserveBytes(LIMIT_BYTES + 1);
        Reservation after = reserveBytes(Reservation.MIN_BYTES);

        assertThatThrownBy(() -> reserveBytes(LIMIT_BYTES / 4)).isInstanceOf(TuvaluException.class);
        before.releaseBytes();
        large.releaseBytes();
        after.releaseBytes();
        assertThat(budget.getUsedBytes()).isZero();
    }

    @Test
    void requestsThatWaitLeaveAQuarterOfTheBudget() {
        for (int index = 0; index < 48; index++) {
            assertThat(reserveBytes(Reservation.MAX_SMALL_BYTES).canWait()).isTrue();
        }

        assertThat(reserveBytes(Reservation.MIN_BYTES).canWait()).isFalse();
    }

    private Reservation reserveBytes(int byteCount) {
        var reservation = new Reservation(budget);
        reservation.addBytes(byteCount);
        return reservation;
    }
}
