package dev.tuvalu.kafka;

import dev.tuvalu.api.Fingerprint;
import dev.tuvalu.api.SourceNames;
import dev.tuvalu.api.v1.Source;
import dev.tuvalu.api.v1.SourceList;
import dev.tuvalu.client.TuvaluClient;
import java.util.Map;

/** The cluster's sources at one time. If {@code isExhaustive}, the cluster has never had another source. */
record ClusterOffsets(Map<Fingerprint, Source> sources, boolean isExhaustive) {
    static ClusterOffsets fetchOffsets(TuvaluClient client) {
        SourceList list = ClusterCalls.retryCall(client::listSources);
        return new ClusterOffsets(SourceNames.indexSources(list.getSourcesList()), list.getExhaustive());
    }

    /** Returns a source without a name for an unknown one. */
    Source getSource(String name) {
        return sources.getOrDefault(Fingerprint.computeForSource(name), Source.getDefaultInstance());
    }
}
