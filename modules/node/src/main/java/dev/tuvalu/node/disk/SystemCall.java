package dev.tuvalu.node.disk;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.StructLayout;
import java.lang.invoke.MethodHandle;
import java.util.Arrays;

/** The Linux system calls that the JDK does not expose, with their numbers on x86-64 and AArch64. */
@SuppressWarnings("restricted")
enum SystemCall {
    OPENAT(257, 56),
    CLOSE(3, 57),
    IO_SETUP(206, 0),
    IO_SUBMIT(209, 2),
    IO_GETEVENTS(208, 4);

    static final boolean IS_X86 = "amd64".equals(System.getProperty("os.arch"));

    private static final int EINTR = 4;
    private static final int ARGUMENT_COUNT = 5;
    private static final StructLayout STATE_LAYOUT = Linker.Option.captureStateLayout();
    private static final long ERRNO_OFFSET = STATE_LAYOUT.byteOffset(MemoryLayout.PathElement.groupElement("errno"));
    private static final ThreadLocal<MemorySegment> STATES =
            ThreadLocal.withInitial(() -> Arena.ofAuto().allocate(STATE_LAYOUT));
    private static final MethodHandle SYSCALL = Linker.nativeLinker()
            .downcallHandle(
                    Linker.nativeLinker().defaultLookup().findOrThrow("syscall"),
                    FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
                    Linker.Option.firstVariadicArg(1),
                    Linker.Option.captureCallState("errno"));

    private final long x86Number;
    private final long armNumber;

    SystemCall(long x86Number, long armNumber) {
        this.x86Number = x86Number;
        this.armNumber = armNumber;
    }

    /** Returns the call's result, or the negated {@code errno}. Repeats a call that a signal has interrupted. */
    long invokeCall(long... arguments) {
        long[] values = Arrays.copyOf(arguments, ARGUMENT_COUNT);
        long number = IS_X86 ? x86Number : armNumber;
        MemorySegment state = STATES.get();
        long result;
        do {
            try {
                result = (long)
                        SYSCALL.invokeExact(state, number, values[0], values[1], values[2], values[3], values[4]);
            } catch (Throwable error) {
                throw new LinkageError("Cannot invoke " + this, error);
            }
            result = result < 0 ? -state.get(JAVA_INT, ERRNO_OFFSET) : result;
        } while (result == -EINTR && this != CLOSE);
        return result;
    }
}
