package dev.tuvalu.request;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.typesafe.config.ConfigFactory;
import dev.tuvalu.api.BatchLimits;
import dev.tuvalu.api.Limits;
import dev.tuvalu.api.v1.Column;
import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.api.v1.Topology;
import dev.tuvalu.core.data.Schema;
import java.util.Collections;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BatchLimitsTest {
    private static final Schema SCHEMA = Schema.fromConfig(ConfigFactory.load(ConfigFactory.parseString("""
            model { features = [user, tags, duration], dimension = 128 }
            features { tags.max_ids = 512, duration { type = number, optional = true } }
            """)));

    @ParameterizedTest
    @ValueSource(ints = {0, 3, 100, 512})
    void aBatchIsValidAndLacksAtMostOneEventOfFullLists(int tagCount) {
        Topology topology = SCHEMA.buildTopology().build();
        var validator = new RequestValidator(SCHEMA);
        BatchLimits limits = BatchLimits.fromTopology(topology);

        int eventCount =
                limits.countBatchEvents(Collections.nCopies(Limits.MAX_EVENTS, tagCount + 1), idCount -> idCount);

        validator.validateEvents(createBatch(eventCount, tagCount));
        assertThat(eventCount).isGreaterThanOrEqualTo(topology.getMaxEvents());
        int surplusCount = tagCount == 0 ? 1 : Math.ceilDiv(limits.maxEventIds(), tagCount + 1);
        assertThatThrownBy(() -> validator.validateEvents(createBatch(eventCount + surplusCount, tagCount)))
                .hasMessageContaining("the limit is");
    }

    private static SendEventsRequest createBatch(int eventCount, int tagCount) {
        return SendEventsRequest.newBuilder()
                .setBatchId("largest")
                .addColumns(Column.newBuilder().setFeature("user").addAllIds(Collections.nCopies(eventCount, 1L)))
                .addColumns(Column.newBuilder()
                        .setFeature("tags")
                        .addAllIds(Collections.nCopies(eventCount * tagCount, 2L))
                        .addAllIdCounts(Collections.nCopies(eventCount, tagCount)))
                .addActionNames("view")
                .setActions(ByteString.copyFrom(new byte[eventCount]))
                .build();
    }
}
