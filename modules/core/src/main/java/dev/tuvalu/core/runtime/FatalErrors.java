package dev.tuvalu.core.runtime;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Terminates a process whose state can no longer be trusted, or whose server can no longer run. */
public final class FatalErrors {
    /** {@code EX_SOFTWARE} of sysexits.h. */
    public static final int EXIT_STATUS = 70;

    /** Tells a supervisor not to restart the process, as after an invalid configuration. */
    private static final int USAGE_EXIT_STATUS = 2;

    private static final Logger LOGGER = LoggerFactory.getLogger(FatalErrors.class);

    private FatalErrors() {}

    /** Logs the error and halts. Shutdown hooks do not run, because they would act on the corrupt state. */
    public static void haltProcess(Throwable error) {
        boolean isUnsupported = error instanceof UnsupportedVersionException;
        try {
            if (isUnsupported) {
                LOGGER.error("{}", error.getMessage());
            } else {
                LOGGER.error(
                        "Fatal error on thread {}: {}", Thread.currentThread().getName(), error.getMessage(), error);
            }
        } finally {
            Runtime.getRuntime().halt(isUnsupported ? USAGE_EXIT_STATUS : EXIT_STATUS);
        }
    }
}
