package dev.tuvalu.monitoring;

import dev.tuvalu.api.v1.ClusterHealth;
import dev.tuvalu.core.cluster.Cluster;
import dev.tuvalu.core.cluster.ClusterView;
import dev.tuvalu.core.data.EnumNames;
import dev.tuvalu.core.proto.Role;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A node's current {@link HealthEvaluator}, which needs no call to another node, and the metrics that export it. Thread-safe. */
public final class HealthMonitor {
    /** The addresses of the coordinators that run without a quorum, and a text with what they wait for and the remedy. */
    public record MissingQuorum(Set<String> waitingAddresses, String explanation) {
        public static final MissingQuorum NONE = new MissingQuorum(Set.of(), "");
    }

    private record CachedEvaluator(ClusterView view, String controllerError, HealthEvaluator evaluator) {}

    private final Cluster cluster;
    private final List<String> coordinators;
    private final Supplier<String> controllerError;
    private volatile @Nullable CachedEvaluator cached;
    private volatile MissingQuorum missingQuorum = MissingQuorum.NONE;

    /** {@code controllerError} says why this node has no current placement, and is empty if it has one. */
    public HealthMonitor(Cluster cluster, List<String> coordinators, Supplier<String> controllerError) {
        this.cluster = cluster;
        this.coordinators = coordinators;
        this.controllerError = controllerError;
    }

    /** Returns the verdict and its reasons, without the nodes. */
    public ClusterHealth getHealth() {
        return getEvaluator().buildHealth().build();
    }

    public static void registerReadinessGauge(MeterRegistry registry, Role ownRole, BooleanSupplier readiness) {
        Gauge.builder("tuvalu.node.ready", () -> readiness.getAsBoolean() ? 1 : 0)
                .description("1 while this node is ready, otherwise 0")
                .tag("role", EnumNames.formatName(ownRole))
                .register(registry);
    }

    public void registerGauges(MeterRegistry registry, Role ownRole, BooleanSupplier readiness) {
        registerReadinessGauge(registry, ownRole, readiness);
        for (Role role : List.of(Role.COORDINATOR, Role.INGEST, Role.TRAINER, Role.REPLICA)) {
            Gauge.builder(
                            "tuvalu.cluster.members",
                            () -> cluster.getView().listMembers(role).size())
                    .description("Live nodes in the latest placement that this node has received")
                    .tag("role", EnumNames.formatName(role))
                    .register(registry);
        }
        for (HealthCause cause : HealthCause.values()) {
            // Only a collection of samples observes this cause, and Prometheus has "up" for it.
            if (cause != HealthCause.NODE_UNREACHABLE) {
                Gauge.builder("tuvalu.cluster.unhealthy", () -> measureCause(cause))
                        .description("1 while the cluster's verdict has a reason with this cause, otherwise 0")
                        .tags(
                                "cause",
                                EnumNames.formatName(cause),
                                "severity",
                                EnumNames.formatName(cause.getSeverity()))
                        .register(registry);
            }
        }
    }

    public boolean hasController() {
        return controllerError.get().isEmpty();
    }

    public void setMissingQuorum(MissingQuorum missingQuorum) {
        this.missingQuorum = missingQuorum;
    }

    /** Returns the addresses in {@code cluster.coordinators}. */
    List<String> getCoordinators() {
        return coordinators;
    }

    boolean isWaitingForQuorum(String address) {
        return missingQuorum.waitingAddresses().contains(address);
    }

    /** Returns why this node has no current placement, or the empty string. */
    public String getControllerError() {
        String error = controllerError.get();
        String explanation = missingQuorum.explanation();
        return error.isEmpty() || explanation.isEmpty() ? error : error + ". " + explanation;
    }

    /** A node that is cut off must not keep an alert firing with its outdated placement. */
    private double measureCause(HealthCause cause) {
        HealthEvaluator evaluator = getEvaluator();
        if (cause != HealthCause.NO_CONTROLLER && evaluator.hasCause(HealthCause.NO_CONTROLLER)) {
            return Double.NaN;
        }
        return evaluator.hasCause(cause) ? 1 : 0;
    }

    private HealthEvaluator getEvaluator() {
        ClusterView view = cluster.getView();
        String error = getControllerError();
        CachedEvaluator current = cached;
        if (current == null
                || !current.view().equals(view)
                || !current.controllerError().equals(error)) {
            current = new CachedEvaluator(
                    view, error, new HealthEvaluator(view, coordinators, error, NodeState::fromMember));
            cached = current;
        }
        return current.evaluator();
    }
}
