package dev.tuvalu.loadgen.report;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Reads and writes reports as JSON. */
public final class ReportFiles {
    private static final ObjectMapper MAPPER = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .enable(SerializationFeature.INDENT_OUTPUT)
            .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
            .addModule(new SimpleModule().addSerializer(Double.class, new InfinitySerializer()))
            .build();

    private ReportFiles() {}

    /** Writes a {@link BenchReport} or a {@link PartialReport}. */
    public static void writeReport(Path file, Record report) throws IOException {
        Files.writeString(file, MAPPER.writeValueAsString(report) + "\n");
    }

    public static PartialReport readPartialReport(Path file) throws IOException {
        JsonNode tree = MAPPER.readTree(Files.readAllBytes(file));
        JsonNode version = tree.path("format_version");
        if (version.asInt() != PartialReport.FORMAT_VERSION) {
            throw new IOException("%s: format_version is \"%s\"; expected a partial report of version %d"
                    .formatted(file, version.asText(), PartialReport.FORMAT_VERSION));
        }
        return MAPPER.treeToValue(tree, PartialReport.class);
    }

    /** JSON has no infinity. Unlike null or a string, 1e999 parses as a number that exceeds every threshold. */
    private static final class InfinitySerializer extends JsonSerializer<Double> {
        @Override
        public void serialize(Double value, JsonGenerator generator, SerializerProvider provider) throws IOException {
            generator.writeNumber(value.isInfinite() ? "1e999" : value.toString());
        }
    }
}
