package dev.tuvalu.core.storage;

import com.google.protobuf.ByteString;
import com.google.protobuf.Parser;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.core.proto.StoredPlanVersions;
import dev.tuvalu.core.proto.VersionState;
import java.io.IOException;
import java.util.zip.GZIPInputStream;

/** The parts of the stored placement that every release can read: its path, its compression and the cluster version. */
public final class StoredPlacement {
    public static final String PATH = "/placement";

    private StoredPlacement() {}

    /** Returns versions of 0 for an empty value, and for one that is older than cluster versions. */
    public static VersionState decodeVersions(ByteString bytes) {
        return bytes.isEmpty()
                ? VersionState.getDefaultInstance()
                : parsePlan(StoredPlanVersions.parser(), bytes).getPlacement().getVersions();
    }

    public static <T> T parsePlan(Parser<T> parser, ByteString bytes) {
        try (var input = new GZIPInputStream(bytes.newInput())) {
            return parser.parseFrom(input.readAllBytes());
        } catch (IOException error) {
            throw new TuvaluException(
                    ErrorCode.INTERNAL, "Corrupt placement: sizeBytes=%d".formatted(bytes.size()), error);
        }
    }
}
