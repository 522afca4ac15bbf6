package dev.tuvalu.kafka;

import java.util.function.Supplier;
import org.apache.kafka.common.KafkaException;

/**
 * Stops a consumer whose URLs have come to reach another cluster, such as a successor behind a load balancer. Its record of
 * deletions, its barrier and its commit metadata all belong to the first one. Thread-safe.
 */
final class ClusterIdCheck {
    private final Supplier<String> getCurrentId;
    private final String expectedId;

    ClusterIdCheck(Supplier<String> getCurrentId) {
        this.getCurrentId = getCurrentId;
        expectedId = getCurrentId.get();
    }

    void checkId() {
        String id = getCurrentId.get();
        if (!id.equals(expectedId)) {
            throw new KafkaException(
                    "The cluster's ID has changed from %s to %s; restart the command to train the new cluster"
                            .formatted(expectedId, id));
        }
    }
}
