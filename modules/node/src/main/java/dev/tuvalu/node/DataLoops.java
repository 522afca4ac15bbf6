package dev.tuvalu.node;

import dev.tuvalu.core.proto.Role;
import dev.tuvalu.transport.NettyTransport;
import dev.tuvalu.transport.ThreadEventLoop;

/** Selects the thread of a data loop. */
final class DataLoops {
    private DataLoops() {}

    /**
     * On one core a replica's loop shares the transport's thread, because a second thread would add a context switch to
     * every step and peer response, and no parallelism. See journal/partitioned-serving.md.
     */
    static ThreadEventLoop createLoop(String threadName, Role role, NettyTransport transport) {
        return role == Role.REPLICA && Runtime.getRuntime().availableProcessors() == 1
                ? transport.createIoLoop()
                : new ThreadEventLoop(threadName);
    }
}
