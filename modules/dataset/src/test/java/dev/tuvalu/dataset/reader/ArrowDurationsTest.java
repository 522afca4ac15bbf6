package dev.tuvalu.dataset.reader;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.flatbuffers.FlatBufferBuilder;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import org.apache.arrow.flatbuf.Duration;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.Int;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.MessageHeader;
import org.apache.arrow.flatbuf.MetadataVersion;
import org.apache.arrow.flatbuf.Schema;
import org.apache.arrow.flatbuf.TimeUnit;
import org.apache.arrow.flatbuf.Type;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ArrowDurationsTest {
    private final FlatBufferBuilder builder = new FlatBufferBuilder();

    @Test
    void findsDurationsInColumnsStructsListsAndMaps() {
        String schema = encodeSchema(
                addInteger("user"),
                addDuration("length", TimeUnit.NANOSECOND),
                addField("labels", Type.Struct_, 0, addInteger("like"), addDuration("watch", TimeUnit.MILLISECOND)),
                addField("pauses", Type.List, 0, addDuration("item", TimeUnit.SECOND)),
                addField(
                        "weights",
                        Type.Map,
                        0,
                        addField(
                                "entries",
                                Type.Struct_,
                                0,
                                addInteger("key"),
                                addDuration("value", TimeUnit.MICROSECOND))));

        assertThat(ArrowDurations.readUnits(Map.of("ARROW:schema", schema)))
                .isEqualTo(Map.of(
                        List.of("length"), "nanoseconds",
                        List.of("labels", "watch"), "milliseconds",
                        List.of("pauses"), "seconds",
                        List.of("weights"), "microseconds"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "not base64", "/////wAAAAB/f39/"})
    void ignoresADamagedSchema(String schema) {
        assertThat(ArrowDurations.readUnits(Map.of("ARROW:schema", schema))).isEmpty();
    }

    private int addInteger(String name) {
        return addField(name, Type.Int, Int.createInt(builder, Long.SIZE, true));
    }

    private int addDuration(String name, short unit) {
        return addField(name, Type.Duration, Duration.createDuration(builder, unit));
    }

    private int addField(String name, byte typeId, int type, int... children) {
        return Field.createField(
                builder,
                builder.createString(name),
                true,
                typeId,
                type,
                0,
                Field.createChildrenVector(builder, children),
                0);
    }

    private String encodeSchema(int... fields) {
        int schema = Schema.createSchema(builder, (short) 0, Schema.createFieldsVector(builder, fields), 0, 0);
        builder.finish(Message.createMessage(builder, MetadataVersion.V5, MessageHeader.Schema, schema, 0, 0));
        byte[] message = builder.sizedByteArray();
        ByteBuffer framed =
                ByteBuffer.allocate(2 * Integer.BYTES + message.length).order(LITTLE_ENDIAN);
        return Base64.getEncoder()
                .encodeToString(
                        framed.putInt(-1).putInt(message.length).put(message).array());
    }
}
