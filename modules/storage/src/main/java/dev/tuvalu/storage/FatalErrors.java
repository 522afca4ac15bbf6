package dev.tuvalu.storage;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Ends a process whose server can no longer run, so that its supervisor notices. */
final class FatalErrors {
    static final int EXIT_STATUS = 1;

    private static final Logger LOG = LoggerFactory.getLogger(FatalErrors.class);

    private FatalErrors() {}

    /** Skips the shutdown hooks, which would wait for the failed server. */
    static void haltProcess(String server, Throwable cause) {
        LOG.error("The {} cannot continue: {}", server, cause.getMessage(), cause);
        Runtime.getRuntime().halt(EXIT_STATUS);
    }
}
