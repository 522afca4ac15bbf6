package dev.tuvalu.core.security;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Bounds the memory of the connections that have not presented credentials. At the limit the oldest one is closed:
 * refusing new ones instead would let idle connections lock out every legitimate peer. Thread-safe.
 */
public final class AnonymousMemory {
    /** The limit of one listener. */
    public static final int LIMIT_BYTES = 64 << 20;

    private final Set<Account> accounts = new LinkedHashSet<>();
    private long usedBytes;

    /** Opens the account of a new connection. {@code closeConnection} may run on any thread, and must not block. */
    public synchronized Account openAccount(Runnable closeConnection) {
        var account = new Account(closeConnection);
        accounts.add(account);
        return account;
    }

    /** The memory of one connection. */
    public final class Account {
        private final Runnable closeConnection;
        private long chargedBytes;

        private Account(Runnable closeConnection) {
            this.closeConnection = closeConnection;
        }

        /** Charges the bytes, or refunds them if negative. It has no effect after {@link #close}. */
        public void addBytes(long byteCount) {
            var evicted = new ArrayList<Account>();
            synchronized (AnonymousMemory.this) {
                if (accounts.contains(this)) {
                    chargedBytes += byteCount;
                    usedBytes += byteCount;
                }
                while (usedBytes > LIMIT_BYTES) {
                    evicted.add(accounts.iterator().next());
                    evicted.getLast().close();
                }
            }
            evicted.forEach(account -> account.closeConnection.run());
        }

        /** Refunds every byte, because the connection has authenticated or closed. */
        public void close() {
            synchronized (AnonymousMemory.this) {
                if (accounts.remove(this)) {
                    usedBytes -= chargedBytes;
                }
            }
        }
    }
}
