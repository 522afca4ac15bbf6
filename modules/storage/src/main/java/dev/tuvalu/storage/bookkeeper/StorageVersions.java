package dev.tuvalu.storage.bookkeeper;

import static dev.tuvalu.storage.common.BlockingCalls.await;

import com.google.protobuf.ByteString;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.core.cluster.ClusterVersions;
import dev.tuvalu.core.proto.VersionState;
import dev.tuvalu.core.runtime.FatalErrors;
import dev.tuvalu.core.runtime.UnsupportedVersionException;
import dev.tuvalu.core.storage.MetadataStore;
import dev.tuvalu.core.storage.StoredPlacement;
import dev.tuvalu.storage.disk.VersionFile;
import dev.tuvalu.storage.proto.StorageMember;
import java.time.Duration;

/** The cluster version, for the processes that use the metadata without being members of the placement. Methods block. */
public record StorageVersions(MetadataStore metadata) {
    public static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

    /**
     * Returns the stored placement's versions, which are 0 while a new cluster has none.
     *
     * @throws UnsupportedVersionException if this release does not support them
     * @throws TuvaluException until a coordinator of a release with cluster versions has started
     */
    public VersionState checkPlacement() throws Exception {
        return checkValue(await(metadata.readLinearizable(StoredPlacement.PATH)).value());
    }

    /** Like {@link #checkPlacement}, and also checks the storage nodes' disks, which are ahead after a rollback of the metadata. */
    public void checkPlacementAndDisks() throws Exception {
        var _ = checkPlacement();
        for (StorageMember member : new StorageMembership(metadata).listMembers()) {
            ClusterVersions.checkSupport(
                    ClusterVersions.OWN_RELEASE,
                    VersionState.newBuilder()
                            .setFinalized(member.getFinalizedVersion())
                            .build());
        }
    }

    /** Records the finalized version on a running storage node's disk, and then reports it. Halts a node that does not support it. */
    public void followPlacement(VersionFile file, String bookieId) throws Exception {
        try {
            file.recordFinalizedVersion(
                    checkValue(await(metadata.read(StoredPlacement.PATH)).value())
                            .getFinalized());
        } catch (UnsupportedVersionException e) {
            FatalErrors.haltProcess(e);
        }
        new StorageMembership(metadata).reportFinalizedVersion(bookieId, file.getFinalizedVersion());
    }

    private static VersionState checkValue(ByteString placement) {
        VersionState versions = StoredPlacement.decodeVersions(placement);
        if (!placement.isEmpty() && versions.getActive() == 0) {
            throw new TuvaluException(
                    ErrorCode.UNAVAILABLE,
                    "The cluster has no version yet. If its coordinators run a release from before rolling upgrades,"
                            + " stop every node and upgrade them together");
        }
        ClusterVersions.checkSupport(ClusterVersions.OWN_RELEASE, versions);
        return versions;
    }
}
