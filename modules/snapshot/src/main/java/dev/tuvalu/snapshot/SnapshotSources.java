package dev.tuvalu.snapshot;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.math.LongMath;
import com.google.protobuf.TextFormat;
import dev.tuvalu.api.Fingerprint;
import dev.tuvalu.api.ReplayGap;
import dev.tuvalu.api.SourceNames;
import dev.tuvalu.api.v1.Source;
import dev.tuvalu.api.v1.SourceList;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The offsets of the sources around a snapshot. They can differ only in format version 2, which is no cut.
 *
 * @param before every row reflects the records below these offsets
 * @param after no row reflects a record from these offsets on
 */
public record SnapshotSources(SourceList before, SourceList after) {
    /** Returns nothing for format version 1. */
    public static Optional<SnapshotSources> readSources(SnapshotFiles files) throws IOException {
        int version = files.getManifest().getInt("format_version");
        if (version == 1) {
            return Optional.empty();
        }
        SourceList sources = readList(files, SnapshotFormat.SOURCES_FILE);
        return Optional.of(new SnapshotSources(
                sources, version == 2 ? readList(files, SnapshotFormat.LATER_SOURCES_FILE) : sources));
    }

    /** Returns the number of offsets by which {@code sources} are ahead of those before the snapshot. */
    public long countLaterOffsets(SourceList sources) {
        Map<Fingerprint, Source> stored = SourceNames.indexSources(before.getSourcesList());
        return sources.getSourcesList().stream()
                .mapToLong(source -> Math.max(
                        0,
                        source.getOffset()
                                - stored.getOrDefault(
                                                SourceNames.getFingerprint(source.getName()),
                                                Source.getDefaultInstance())
                                        .getOffset()))
                .reduce(0, LongMath::saturatedAdd);
    }

    /** Returns the offsets that a restore sets. A rewind moves a source that began after the snapshot to 0. */
    List<Source> listChanges(SourceList current, boolean rewinds) {
        boolean isComplete = !hasUnknownOffsets();
        var changes = new HashMap<>(SourceNames.indexSources(before.getSourcesList()));
        // A cluster of release 0.2.0 lists the snapshot's own hold as a source.
        changes.values().removeIf(source -> SourceNames.isLegacyHold(source.getName()));
        SourceNames.indexSources(current.getSourcesList()).forEach((fingerprint, source) -> {
            if (rewinds) {
                if (isComplete) {
                    changes.putIfAbsent(fingerprint, createRewoundSource(source.getName()));
                }
            } else {
                changes.computeIfPresent(
                        fingerprint, (_, stored) -> stored.getOffset() > source.getOffset() ? stored : null);
            }
        });
        return List.copyOf(changes.values());
    }

    /** A later gap is finished instead, because the snapshot either has its events or sends them through its parent. */
    private static Source createRewoundSource(String name) {
        return Source.newBuilder()
                .setName(name)
                .setOffset(ReplayGap.parseName(name).map(ReplayGap::endOffset).orElse(0L))
                .build();
    }

    /** Returns the sources that a rewind removes: the snapshot lacks their offsets, but its rows may reflect their records. */
    List<String> listUnknownSources(SourceList current) {
        Map<Fingerprint, Source> stored = SourceNames.indexSources(before.getSourcesList());
        return current.getSourcesList().stream()
                .map(Source::getName)
                .filter(name -> !stored.containsKey(SourceNames.getFingerprint(name)) && !SourceNames.isMarker(name))
                .toList();
    }

    /** Returns whether a repair or a restore had left sources without their offsets when the snapshot was taken. */
    boolean hasUnknownOffsets() {
        return SourceNames.findUnknownOffsetsTime(before.getSourcesList()).isPresent();
    }

    /** Like {@link #listChanges}, but refuses a source whose records have trained restored rows that already had them, or will get them again. */
    List<Source> listChangesOfIdleSources(SourceList initial, SourceList current, boolean rewinds) {
        Map<Fingerprint, Source> initialSources = SourceNames.indexSources(initial.getSourcesList());
        Map<Fingerprint, Source> initialChanges = SourceNames.indexSources(listChanges(initial, rewinds));
        SourceNames.indexSources(current.getSourcesList()).forEach((fingerprint, source) -> {
            long initialOffset = initialSources
                    .getOrDefault(fingerprint, Source.getDefaultInstance())
                    .getOffset();
            checkArgument(
                    source.getOffset() == initialOffset || !(rewinds || initialChanges.containsKey(fingerprint)),
                    "The source \"%s\" moved from offset %s to %s during the restore, so records would be trained twice. Stop its consumers, and pass --rewind-sources",
                    TextFormat.escapeBytes(source.getNameBytes()),
                    initialOffset,
                    source.getOffset());
        });
        return listChanges(current, rewinds);
    }

    /** Returns the current offset of each source of {@code changes}, under its name if either list has that. */
    static List<Source> listExpectedSources(List<Source> changes, SourceList current) {
        Map<Fingerprint, Source> currentSources = SourceNames.indexSources(current.getSourcesList());
        return changes.stream()
                .map(change -> {
                    Source source = currentSources.getOrDefault(
                            SourceNames.getFingerprint(change.getName()),
                            Source.newBuilder().setName(change.getName()).build());
                    return Source.newBuilder()
                            .setName(SourceNames.isPlaceholder(source.getName()) ? change.getName() : source.getName())
                            .setOffset(source.getOffset())
                            .build();
                })
                .toList();
    }

    private static SourceList readList(SnapshotFiles files, String name) throws IOException {
        return TextFormat.parse(files.readFile(name).toStringUtf8(), SourceList.class);
    }
}
