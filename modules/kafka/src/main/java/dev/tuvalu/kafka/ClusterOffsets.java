package dev.tuvalu.kafka;

import dev.tuvalu.api.Fingerprint;
import dev.tuvalu.api.SourceNames;
import dev.tuvalu.api.v1.Source;
import dev.tuvalu.client.TuvaluClient;
import java.util.Map;

/** The cluster's sources at one time. */
record ClusterOffsets(Map<Fingerprint, Source> sources) {
    static ClusterOffsets fetchOffsets(TuvaluClient client) {
        return new ClusterOffsets(SourceNames.indexSources(
                ClusterCalls.retryCall(client::listSources).getSourcesList()));
    }

    /** Returns a source without a name for an unknown one. */
    Source getSource(String name) {
        return sources.getOrDefault(Fingerprint.computeForSource(name), Source.getDefaultInstance());
    }
}
