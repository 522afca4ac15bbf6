package dev.tuvalu.request;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tuvalu.api.TuvaluException;
import java.io.ByteArrayInputStream;
import java.lang.ref.WeakReference;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class JsonReaderTest {
    /** Above the size of Jackson's cache of interned strings, and below that at which it clears its symbol table. */
    private static final int REQUEST_COUNT = 1000;

    @ParameterizedTest
    @ValueSource(strings = {"\": 1}", "\" 1}", "\":"})
    void retainsNoFieldNameOfARefusedBody(String bodySuffix) {
        var firstName = new WeakReference<>(refuseBody(0, bodySuffix));
        for (int index = 1; index < REQUEST_COUNT; index++) {
            var _ = refuseBody(index, bodySuffix);
        }

        System.gc();

        assertThat(firstName.get()).isNull();
    }

    /** Returns the interned name of the body's field, which is the instance that the parser has used. */
    private static String refuseBody(int index, String bodySuffix) {
        String name = ("unknown_" + bodySuffix.length() + "_" + index).intern();
        var body = new ByteArrayInputStream(("{\"" + name + bodySuffix).getBytes(UTF_8));
        assertThatThrownBy(() -> JsonReader.decodeBody(body, JsonRequests::readDigest))
                .isInstanceOf(TuvaluException.class);
        return name;
    }
}
