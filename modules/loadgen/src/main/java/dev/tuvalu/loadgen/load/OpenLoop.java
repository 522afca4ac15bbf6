package dev.tuvalu.loadgen.load;

import dev.tuvalu.loadgen.audit.AuditLedger;
import dev.tuvalu.loadgen.report.LatencySeries;
import dev.tuvalu.loadgen.report.Measurements;
import java.util.concurrent.CompletableFuture;

/** One generator's share of the warm-up and the timed interval. */
public final class OpenLoop {
    private OpenLoop() {}

    /** Returns when every operation has an outcome, and every batch is acknowledged or has failed the audit. */
    public static Measurements runLoads(LoadContext context, AuditLedger ledger) {
        var freshness = new FreshnessProbe(context, ledger);
        var nextSwipe = new NextSwipeProbe(context);
        var quality = new QualitySampler(context);
        var events = new EventLoad(context, ledger, freshness, nextSwipe, quality);
        var scores = new ScoreLoad(context);
        var pacer = new Pacer(context);
        CompletableFuture<Double> busyCores = UsageMonitor.measureOwnCores(context.interval());
        events.startLoad(pacer);
        scores.startLoad(pacer);
        quality.startLoad(pacer);
        LatencySeries lateness = pacer.waitForSchedules();
        // An acknowledgement can start a freshness probe, so the events are collected first.
        return new Measurements(
                context.healthyReplicas().size(),
                events.collectLatencies(),
                freshness.collectLatencies(),
                freshness.getFanOut(),
                nextSwipe.collectLatencies(),
                scores.collectLatencies(),
                scores.getCountsByReplica(),
                lateness,
                events.getWarmupEventCount(),
                quality.collectPredictions(),
                scores.measureResidentShare(),
                busyCores.join());
    }
}
