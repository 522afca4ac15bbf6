package dev.tuvalu.core.runtime;

/** This process's release cannot take part in the cluster, which no restart of the same program corrects. */
public final class UnsupportedVersionException extends IllegalArgumentException {
    private static final long serialVersionUID = 1;

    public UnsupportedVersionException(String message) {
        super(message);
    }
}
