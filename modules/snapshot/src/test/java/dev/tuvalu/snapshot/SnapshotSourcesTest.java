package dev.tuvalu.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.api.v1.SourceList;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SnapshotSourcesTest {
    private final SourceList stored = createList(Map.of("absent", 5, "behind", 5, "ahead", 5));
    private final SourceList current = createList(Map.of("behind", 2, "ahead", 9, "later", 3));
    private final SnapshotSources sources = new SnapshotSources(stored, stored);

    @Test
    void restoreMovesNoOffsetBack() {
        assertThat(sources.listChanges(current, false))
                .containsExactlyInAnyOrderElementsOf(
                        createList(Map.of("absent", 5, "behind", 5)).getSourcesList());
        assertThat(sources.countLaterOffsets(current)).isEqualTo(4 + 3);
    }

    @Test
    void rewindAlsoResetsTheSourcesThatBeganLater() {
        assertThat(sources.listChanges(current, true))
                .containsExactlyInAnyOrderElementsOf(
                        createList(Map.of("absent", 5, "behind", 5, "ahead", 5, "later", 0))
                                .getSourcesList());
    }

    @Test
    void rewindFinishesAGapThatTheSnapshotLacks() {
        assertThat(sources.listChanges(createList(Map.of("replay/a/gap/10-30/0", 0)), true))
                .containsAll(createList(Map.of("replay/a/gap/10-30/0", 30)).getSourcesList());
    }

    @Test
    void restoreSetsNoHold() {
        SourceList held = createList(Map.of("#hold/1", 0));

        assertThat(new SnapshotSources(held, held).listChanges(current, false)).isEmpty();
    }

    private static SourceList createList(Map<String, Integer> offsets) {
        var list = SourceList.newBuilder();
        offsets.forEach((name, offset) -> list.addSourcesBuilder().setName(name).setOffset(offset));
        return list.build();
    }
}
