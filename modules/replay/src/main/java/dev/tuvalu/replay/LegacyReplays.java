package dev.tuvalu.replay;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Strings;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Recognizes an input that the revised release 0.2.0 has replayed from this machine. That release stored no offsets, but
 * left a local file per cluster and input.
 */
public final class LegacyReplays {
    private LegacyReplays() {}

    public static Path getStateDirectory() {
        String stateHome = Strings.nullToEmpty(System.getenv("XDG_STATE_HOME"));
        return stateHome.isEmpty() ? Path.of(System.getProperty("user.home"), ".local", "state") : Path.of(stateHome);
    }

    /** Reads {@code files} only if that release has replayed any input into the cluster. */
    public static void checkNotReplayed(Path stateDirectory, String clusterId, List<Path> files, String replayId)
            throws IOException {
        Path directory = stateDirectory.resolve("tuvalu", "replays", URLEncoder.encode("cluster-" + clusterId, UTF_8));
        if (!Files.isDirectory(directory)) {
            return;
        }
        var contentHashes = new ArrayList<HashCode>();
        for (Path file : files) {
            contentHashes.add(MoreFiles.asByteSource(file).hash(Hashing.murmur3_128()));
        }
        String key = Hashing.combineUnordered(contentHashes) + replayId;
        Path record = directory.resolve(Hashing.murmur3_128().hashUnencodedChars(key) + ".v1.actions");
        if (Files.exists(record)) {
            throw new IOException(
                    ("No event was sent, because release 0.2.0 has replayed these files, as %s records, and"
                                    + " stored no offsets. Replay a file with any remaining events, or pass a new --replay-id to train all events again")
                            .formatted(record));
        }
    }
}
