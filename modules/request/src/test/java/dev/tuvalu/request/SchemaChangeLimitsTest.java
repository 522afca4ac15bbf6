package dev.tuvalu.request;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.typesafe.config.ConfigFactory;
import dev.tuvalu.api.BatchLimits;
import dev.tuvalu.api.v1.DeleteRowsRequest;
import dev.tuvalu.api.v1.RowsRequest;
import dev.tuvalu.core.data.RequestLimits;
import dev.tuvalu.core.data.Schema;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SchemaChangeLimitsTest {
    private static final String APPENDED_FEATURES = """
            model.features = [user, clip, author, category, city, tags, duration]
            features {
              city { optional = true, id_type = string }
              tags { optional = true, max_ids = 512 }
              duration { optional = true, type = number }
            }
            """;

    @ParameterizedTest
    @CsvSource({"16, '', 1", "39, '', 1", "256, '', 1", "39, 'click', 1", "256, 'click, like', 2"})
    void appendedFieldsLowerNoLimit(int dimension, String objectives, int biasCount) {
        String fixedSettings = "model { dimension = %d, bias_count = %d }\n".formatted(dimension, biasCount);
        Schema before = parseSchema(fixedSettings + "model.objectives = [%s]".formatted(objectives));
        String appendedObjectives = "model.objectives = [click, like, finish, share]\n";

        for (String additions :
                List.of(appendedObjectives, APPENDED_FEATURES + "model.objectives = [%s]".formatted(objectives))) {
            Schema after = parseSchema(fixedSettings + additions);

            assertThat(RequestLimits.fromSchema(after))
                    .usingRecursiveComparison()
                    .ignoringFields("guaranteedEvents", "guaranteedCandidates")
                    .isEqualTo(RequestLimits.fromSchema(before));
            assertThat(BatchLimits.fromTopology(after.buildTopology().build()).maxEvents())
                    .isEqualTo(BatchLimits.fromTopology(before.buildTopology().build())
                            .maxEvents());
            List<Long> ids = Collections.nCopies(before.buildTopology().getMaxRowIds(), 1L);
            var validator = new RequestValidator(after);
            validator.validateRows(
                    RowsRequest.newBuilder().setFeature("user").addAllIds(ids).build());
            validator.validateDeletion(DeleteRowsRequest.newBuilder()
                    .setBatchId("deletion")
                    .setFeature("user")
                    .addAllIds(ids)
                    .build());
        }
    }

    @Test
    void theTopologyListsTheLimitOfStringIds() {
        Schema schema = parseSchema(APPENDED_FEATURES);
        var validator = new RequestValidator(schema);
        var request = RowsRequest.newBuilder()
                .setFeature("city")
                .addAllStringIds(Collections.nCopies(schema.buildTopology().getMaxRowIds(), "Oslo"));

        validator.validateRows(request.build());
        assertThatThrownBy(() ->
                        validator.validateRows(request.addStringIds("Lima").build()))
                .hasMessageContaining("the limit is 17772");
    }

    private static Schema parseSchema(String settings) {
        return Schema.fromConfig(ConfigFactory.load(ConfigFactory.parseString(settings)));
    }
}
