package dev.tuvalu.testkit;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/**
 * Moves the test JVM into a session of its own. Linux divides the CPU equally among sessions, and every node has one.
 * The tests and their commands would otherwise share the part of one node with the whole build.
 */
public final class SessionExtension implements BeforeAllCallback {
    @Override
    @SuppressWarnings("restricted")
    public void beforeAll(ExtensionContext context) {
        Linker linker = Linker.nativeLinker();
        try {
            // The call fails without effect once the process leads a session.
            var _ = (int) linker.downcallHandle(
                            linker.defaultLookup().findOrThrow("setsid"), FunctionDescriptor.of(ValueLayout.JAVA_INT))
                    .invokeExact();
        } catch (Throwable error) {
            throw new LinkageError("Cannot call setsid", error);
        }
    }
}
