package dev.tuvalu.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.RangeAssignor;
import org.apache.kafka.common.Cluster;
import org.apache.kafka.common.Configurable;

/** Divides all partitions among the consumers of each Tuvalu cluster, so that clusters can share a group. Kafka instantiates it. */
public final class ClusterAssignor extends RangeAssignor implements Configurable {
    /** A string, or a {@link Supplier} of one that is called at each rebalance. */
    static final String CLUSTER_ID_CONFIG = "tuvalu.cluster.id";

    private Supplier<?> getClusterId = () -> "";

    @Override
    public void configure(Map<String, ?> config) {
        Object value = config.get(CLUSTER_ID_CONFIG);
        getClusterId = value instanceof Supplier<?> supplier ? supplier : () -> String.valueOf(value);
    }

    @Override
    public String name() {
        return "tuvalu";
    }

    @Override
    public ByteBuffer subscriptionUserData(Set<String> topics) {
        return UTF_8.encode(String.valueOf(getClusterId.get()));
    }

    @Override
    public GroupAssignment assign(Cluster metadata, GroupSubscription group) {
        var membersByCluster = new HashMap<ByteBuffer, Map<String, Subscription>>();
        group.groupSubscription()
                .forEach((member, subscription) -> membersByCluster
                        .computeIfAbsent(subscription.userData(), _ -> new HashMap<>())
                        .put(member, subscription));
        var assignments = new HashMap<String, Assignment>();
        for (Map<String, Subscription> members : membersByCluster.values()) {
            assignments.putAll(
                    super.assign(metadata, new GroupSubscription(members)).groupAssignment());
        }
        return new GroupAssignment(assignments);
    }
}
