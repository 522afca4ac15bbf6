package dev.tuvalu.transport;

import dev.tuvalu.core.runtime.RpcMethod.TrafficClass;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.Locale;
import java.util.concurrent.atomic.LongAdder;

/** The totals of one traffic class over all connections, without TLS and TCP overhead. Thread-safe. */
record TrafficCounters(LongAdder sentBytes, LongAdder receivedBytes, LongAdder rejectedFrames) {
    TrafficCounters() {
        this(new LongAdder(), new LongAdder(), new LongAdder());
    }

    void registerMeters(MeterRegistry registry, TrafficClass trafficClass) {
        String tag = trafficClass.name().toLowerCase(Locale.ROOT);
        FunctionCounter.builder("tuvalu.transport.sent", sentBytes, LongAdder::sum)
                .description("Bytes sent to other nodes")
                .baseUnit("bytes")
                .tag("class", tag)
                .register(registry);
        FunctionCounter.builder("tuvalu.transport.received", receivedBytes, LongAdder::sum)
                .description("Bytes received from other nodes")
                .baseUnit("bytes")
                .tag("class", tag)
                .register(registry);
        FunctionCounter.builder("tuvalu.transport.rejected", rejectedFrames, LongAdder::sum)
                .description("Requests and responses that did not fit into a send queue")
                .tag("class", tag)
                .register(registry);
    }
}
