package dev.tuvalu.replay;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.LinkedListMultimap;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import dev.tuvalu.dataset.FileSync;
import dev.tuvalu.dataset.InputFiles;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Records in a local file the order in which a replay first read its files. It decides the order of events with equal or no
 * timestamps. In another order, a repetition would have other batch IDs and train the saved events again.
 */
public final class ReplayOrder {
    /** Contains the format version. The file has one line per input file: a hash of its content and its partition values. */
    private static final String FILE_SUFFIX = ".v1.order";

    private final ReplayProgress.Settings settings;
    private final Path file;
    private final ImmutableMultiset<String> inputKeys;
    private final List<String> orderedKeys;
    private final List<Path> orderedFiles;

    /** {@code contentHashes} is the result of {@link InputFiles#hashFiles}. */
    public ReplayOrder(ReplayProgress.Settings settings, String replayId, Map<Path, HashCode> contentHashes)
            throws IOException {
        this.settings = settings;
        LinkedListMultimap<String, Path> filesByKey = LinkedListMultimap.create();
        contentHashes.forEach((path, hash) ->
                filesByKey.put(hashText(hash.toString() + new TreeMap<>(InputFiles.parsePartitions(path))), path));
        List<String> givenKeys =
                filesByKey.entries().stream().map(Map.Entry::getKey).toList();
        inputKeys = ImmutableMultiset.copyOf(givenKeys);
        file = settings.directory().resolve(hashText(givenKeys.stream().sorted().toList() + replayId) + FILE_SUFFIX);
        orderedKeys = Files.exists(file) ? parseKeys(Files.readAllBytes(file)).orElse(givenKeys) : givenKeys;
        orderedFiles = orderedKeys.stream()
                .map(key -> filesByKey.get(key).removeFirst())
                .toList();
        if (!orderedKeys.equals(givenKeys)) {
            settings.printNote()
                    .accept(
                            "The files are read in the order of their earlier replay. A new --replay-id uses the given order, and trains all events again");
        }
    }

    /** Returns the input files in the recorded order, if there is one. */
    public List<Path> getFiles() {
        return orderedFiles;
    }

    /** Must precede the sending of the first batch. */
    public void recordOrder() {
        if (orderedKeys.size() < 2) {
            return;
        }
        try {
            FileSync.createDirectories(settings.directory());
            try (var channel = FileChannel.open(file, CREATE, READ, WRITE);
                    var _ = channel.lock()) {
                List<String> recordedKeys = parseKeys(
                                Channels.newInputStream(channel).readAllBytes())
                        .orElse(orderedKeys);
                checkArgument(
                        recordedKeys.equals(orderedKeys),
                        "Nothing was sent, because a concurrent replay reads the same files in another order. Run the command again");
                Channels.newOutputStream(channel.position(0))
                        .write(String.join("\n", orderedKeys).getBytes(ISO_8859_1));
                channel.force(/* metaData= */ true);
            }
            FileSync.syncPath(settings.directory());
        } catch (IOException error) {
            settings.printNote()
                    .accept(
                            "The order of the files cannot be recorded in %s, so repeating this command with another order could train its events twice: %s"
                                    .formatted(settings.directory(), error));
        }
    }

    /** Returns nothing for an incomplete file, whose writer has sent no batch. */
    private Optional<List<String>> parseKeys(byte[] content) {
        return Optional.of(new String(content, ISO_8859_1).lines().toList())
                .filter(keys -> ImmutableMultiset.copyOf(keys).equals(inputKeys));
    }

    private static String hashText(String text) {
        return Hashing.murmur3_128().hashUnencodedChars(text).toString();
    }
}
