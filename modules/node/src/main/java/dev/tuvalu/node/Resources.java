package dev.tuvalu.node;

import com.google.common.base.Throwables;
import java.util.ArrayDeque;
import java.util.Deque;

/** Closes resources in the reverse order of their creation. Not thread-safe. */
final class Resources implements AutoCloseable {
    private final Deque<AutoCloseable> resources = new ArrayDeque<>();

    <T extends AutoCloseable> T addResource(T resource) {
        resources.push(resource);
        return resource;
    }

    @Override
    public void close() {
        try {
            while (!resources.isEmpty()) {
                resources.pop().close();
            }
        } catch (Exception error) {
            Throwables.throwIfUnchecked(error);
            throw new IllegalStateException("Cannot close a resource", error);
        }
    }
}
