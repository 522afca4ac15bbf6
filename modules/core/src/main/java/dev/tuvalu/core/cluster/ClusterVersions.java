package dev.tuvalu.core.cluster;

import dev.tuvalu.api.v1.Release;
import dev.tuvalu.core.proto.VersionState;
import dev.tuvalu.core.runtime.UnsupportedVersionException;
import java.util.Objects;

/**
 * The cluster versions that this release supports. A cluster version names one set of stored formats, messages and model
 * behavior. A node reads everything that its release knows, but writes only what the {@linkplain
 * ClusterView#getClusterVersion active version} permits, so the previous release can still run beside it or replace it.
 * docs/formats.md describes how to change a format.
 */
public final class ClusterVersions {
    /** The version that a cluster gets if its data is older than cluster versions. */
    public static final int FIRST_VERSION = 1;

    /** The oldest version whose formats this release can write. */
    public static final int MIN_VERSION = 1;

    /** The version of a new cluster. */
    public static final int MAX_VERSION = 2;

    public static final Release OWN_RELEASE = Release.newBuilder()
            .setName(Objects.requireNonNullElse(
                    ClusterVersions.class.getPackage().getImplementationVersion(), "unpackaged"))
            .setMinClusterVersion(MIN_VERSION)
            .setMaxClusterVersion(MAX_VERSION)
            .build();

    private ClusterVersions() {}

    /** Returns the state of a cluster in which {@code version} is both finalized and active. */
    public static VersionState createState(int version) {
        return VersionState.newBuilder()
                .setActive(version)
                .setFinalized(version)
                .build();
    }

    /** Returns the higher value of each version. */
    public static VersionState mergeStates(VersionState first, VersionState second) {
        return VersionState.newBuilder()
                .setActive(Math.max(first.getActive(), second.getActive()))
                .setFinalized(Math.max(first.getFinalized(), second.getFinalized()))
                .build();
    }

    /** A version of 0 is unknown, and excludes no release. */
    public static boolean isSupported(Release release, VersionState state) {
        return state.getFinalized() <= release.getMaxClusterVersion()
                && (state.getActive() == 0 || state.getActive() >= release.getMinClusterVersion());
    }

    /** Throws {@link UnsupportedVersionException} unless {@code release} may run in a cluster with {@code state}. */
    public static void checkSupport(Release release, VersionState state) {
        if (isSupported(release, state)) {
            return;
        }
        boolean isTooOld = state.getFinalized() > release.getMaxClusterVersion();
        throw new UnsupportedVersionException(
                "The cluster has version %d, but release %s supports only %s. %s"
                        .formatted(
                                isTooOld ? state.getFinalized() : state.getActive(),
                                release.getName(),
                                formatRange(release),
                                isTooOld
                                        ? "A finalized upgrade cannot be rolled back; run the cluster's release"
                                        : "Upgrade to a release that supports both, and run \"tuvalu upgrade --finalize\" first"));
    }

    /** Returns a text such as {@code versions 1 to 2}. */
    public static String formatRange(Release release) {
        if (release.getMaxClusterVersion() == 0) {
            return "no version";
        }
        return release.getMinClusterVersion() == release.getMaxClusterVersion()
                ? "version " + release.getMaxClusterVersion()
                : "versions %d to %d".formatted(release.getMinClusterVersion(), release.getMaxClusterVersion());
    }
}
