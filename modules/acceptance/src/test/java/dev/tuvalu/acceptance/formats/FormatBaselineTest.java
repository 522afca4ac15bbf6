package dev.tuvalu.acceptance.formats;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableSortedMap;
import dev.tuvalu.core.cluster.ClusterVersions;
import java.io.IOException;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Fails when a stored format or a message between nodes changes. docs/formats.md says what to do then. */
class FormatBaselineTest {
    /** scripts/record-formats sets this to its arguments. */
    private static final String RECORD_PROPERTY = "formats.record";

    private static final FormatBaseline RELEASED_BASELINE = new FormatBaseline(
            1, true, ImmutableSortedMap.of("field:Step#1", "uint32 version", "source:Codec.java", "1"));

    @Test
    void buildHasTheRecordedFormatsOfEachSupportedVersion() throws Exception {
        SortedMap<String, String> build = FormatInventory.describeBuild();
        assertThat(build)
                .containsKeys(
                        "field:tuvalu.internal.Step#1",
                        "call:Heartbeat",
                        "source:table/step/StepColumns.java",
                        "library:bookkeeper-server");
        if (System.getProperty(RECORD_PROPERTY) != null) {
            recordFormats(build, Splitter.on(' ').omitEmptyStrings().splitToList(System.getProperty(RECORD_PROPERTY)));
        }

        for (int version = ClusterVersions.MIN_VERSION; version <= ClusterVersions.MAX_VERSION; version++) {
            FormatBaseline baseline = FormatBaseline.readFile(version);
            boolean hasLaterVersion = version < ClusterVersions.MAX_VERSION;
            assertThat(baseline.isReleased() || !hasLaterVersion)
                    .as("only the highest version is unreleased")
                    .isTrue();
            assertThat(baseline.listViolations(build, hasLaterVersion))
                    .as(
                            baseline.isReleased()
                                    ? "Changes of the released cluster version %d; see \"Changing a format\" in docs/formats.md"
                                    : "Changes of the unreleased cluster version %d; run scripts/record-formats",
                            version)
                    .isEmpty();
        }
    }

    @Test
    void newFieldNeedsALaterVersion() {
        var build = new TreeMap<>(RELEASED_BASELINE.entries());
        build.put("field:Step#2", "bytes rows");

        assertThat(RELEASED_BASELINE.listViolations(build, false))
                .containsExactly("field:Step#2 was absent, and is bytes rows");
        assertThat(RELEASED_BASELINE.listViolations(build, true)).isEmpty();
    }

    @Test
    void laterVersionPermitsNeitherAChangedFieldNorAnUnreviewedCodec() {
        SortedMap<String, String> build = ImmutableSortedMap.of(
                "field:Step#1", "bytes version", "source:Codec.java", "2", "source:New.java", "3");

        assertThat(RELEASED_BASELINE.updateEntries(build, List.of()).listViolations(build, true))
                .hasSize(3);
        assertThat(RELEASED_BASELINE
                        .updateEntries(build, List.of("source:Codec.java", "source:New.java"))
                        .listViolations(build, true))
                .containsExactly("field:Step#1 was uint32 version, and is bytes version");
    }

    @Test
    void hashIgnoresCommentsImportsAndLayoutButNotLiterals() {
        String hash = FormatInventory.hashSource("String url = \"a//b c\";");

        assertThat(FormatInventory.hashSource("import a.B;\n/** It's \"new\". */\nString url =\n  \"a//b c\"; // Why"))
                .isEqualTo(hash);
        assertThat(FormatInventory.hashSource("String url = \"a//bc\";")).isNotEqualTo(hash);
    }

    private static void recordFormats(SortedMap<String, String> build, List<String> arguments) throws IOException {
        List<String> compatibleKeys =
                arguments.stream().filter(argument -> argument.contains(":")).toList();
        for (int version = ClusterVersions.MIN_VERSION; version <= ClusterVersions.MAX_VERSION; version++) {
            FormatBaseline updated = FormatBaseline.readFile(version).updateEntries(build, compatibleKeys);
            new FormatBaseline(version, updated.isReleased() || arguments.contains("--release"), updated.entries())
                    .writeFile();
        }
    }
}
