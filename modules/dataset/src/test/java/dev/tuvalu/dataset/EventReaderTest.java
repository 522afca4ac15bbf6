package dev.tuvalu.dataset;

import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class EventReaderTest {
    private static final String PLAIN_CSV = "user,clip,action\n0,18446744073709551615,skip\n7,8,like\n";
    private static final List<String> EXPECTED_EVENTS = List.of("[0, -1] skip", "[7, 8] like");

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(
            strings = {
                PLAIN_CSV,
                "\uFEFFuser,clip,action\r\n0,18446744073709551615,skip\r\n7,8,like",
                "Action\tnote\t CLIP \tUser\nSKIP\ta,b\t18446744073709551615\t0\nLike\t\t8\t 7\n",
                "My \"export\"\n\nuser;clip;action\n\n0;18446744073709551615;skip;\n;;\n7;8;like\n \n",
                "\"user\",\"clip\",\"action\",\"note\"\n\"0\",\"18446744073709551615\",skip,\"a\nb\"\n7,8,like\n",
                "\uFEFF{\"user\":0,\"clip\":18446744073709551615,\"action\":\"skip\"}\r\n\r\n"
                        + "{\"Action\":\"LIKE\",\"extra\":{\"user\":NaN},\"clip\":\"8\",\"user\":7}"
            })
    void readsEqualEventsFromEveryForm(String text) throws IOException {
        assertThat(readEvents(text.getBytes(UTF_8))).isEqualTo(EXPECTED_EVENTS);
    }

    @Test
    void readsGzipAndUtf16() throws IOException {
        assertThat(readEvents(compressText(PLAIN_CSV))).isEqualTo(EXPECTED_EVENTS);
        assertThat(readEvents(("\uFEFF" + PLAIN_CSV).getBytes(UTF_16LE))).isEqualTo(EXPECTED_EVENTS);
    }

    @ParameterizedTest
    @MethodSource("listMalformedFiles")
    void refusesMalformedFileWithLocation(String text, String expectedMessage) {
        assertThatIOException()
                .isThrownBy(() -> readEvents(text.getBytes(UTF_8)))
                .withMessageContainingAll("events", expectedMessage);
    }

    static Stream<Arguments> listMalformedFiles() {
        return Stream.of(
                Arguments.of(PLAIN_CSV + "\n1,1.23E+18,skip", "line 5, column 2 (clip): \"1.23E+18\""),
                Arguments.of(PLAIN_CSV + "-1,2,skip", "line 4, column 1 (user): \"-1\""),
                Arguments.of(PLAIN_CSV + "18446744073709551616,2,skip", "line 4, column 1 (user)"),
                Arguments.of(PLAIN_CSV + "1,2,dance", "line 4, column 3 (action): \"dance\" is not one of"),
                Arguments.of(PLAIN_CSV + "1,2,\"a\r\nb\"", "(action): \"a\\r\\nb\" is not one of"),
                Arguments.of(PLAIN_CSV + "1,2", "line 4, column 3 (action): the value is missing"),
                Arguments.of(PLAIN_CSV + "1,234,5,skip", "line 4 has 4 values"),
                Arguments.of(PLAIN_CSV + "1,2,\"skip\n3,4,skip", "after line 3 has unbalanced quotes"),
                Arguments.of("user,action\n1,skip", "lacks the columns [clip]"),
                Arguments.of("", "lacks the columns"),
                Arguments.of("user,clip,action,User\n", "\"user\" more than once"),
                Arguments.of("\n{\"user\":1.23e18,\"clip\":1,\"action\":\"skip\"}", "line 2, column 9 (user)"),
                Arguments.of("{\"user\":1,\"action\":\"skip\"}", "(clip): the value is missing"),
                Arguments.of("{\"user\":1,\"user\":2}", "\"user\" more than once"),
                Arguments.of("{\"user\":1,", "line 1"));
    }

    @Test
    void refusesTruncatedGzip() throws IOException {
        byte[] compressed = compressText(PLAIN_CSV + "7,8,like\n".repeat(100_000));

        assertThatIOException().isThrownBy(() -> readEvents(Arrays.copyOf(compressed, compressed.length - 20)));
    }

    @Test
    void validatesTimestampOnlyWhenRequested() throws IOException {
        byte[] content = "Timestamp Ms,user,clip,action\n5,1,2,skip\n1.6E+12,1,2,skip".getBytes(UTF_8);
        try (EventReader reader = createFile(content).openReader("test")) {
            assertThat(reader.readEvent()).isTrue();
            assertThat(reader.parseTimestampMillis()).isEqualTo(OptionalLong.of(5));
            assertThat(reader.readEvent()).isTrue();
            assertThatIOException().isThrownBy(reader::parseTimestampMillis).withMessageContaining("line 3, column 1");
        }
    }

    private EventFile createFile(byte[] content) throws IOException {
        return new EventFile(
                Files.write(directory.resolve("events"), content), List.of("user", "clip"), List.of("like", "skip"));
    }

    private List<String> readEvents(byte[] content) throws IOException {
        EventFile file = createFile(content);
        var events = new ArrayList<String>();
        try (EventReader reader = file.openReader("test")) {
            while (reader.readEvent()) {
                events.add(
                        Arrays.toString(reader.getIds()) + " " + file.actions().get(reader.getActionIndex()));
            }
        }
        return events;
    }

    private static byte[] compressText(String text) throws IOException {
        var bytes = new ByteArrayOutputStream();
        try (var output = new GZIPOutputStream(bytes)) {
            output.write(text.getBytes(UTF_8));
        }
        return bytes.toByteArray();
    }
}
