package dev.tuvalu.simulation;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.typesafe.config.Config;
import com.typesafe.config.ConfigFactory;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.Release;
import dev.tuvalu.api.v1.StatusResponse;
import dev.tuvalu.core.cluster.Cluster;
import dev.tuvalu.core.cluster.ClusterView;
import dev.tuvalu.core.cluster.Zones;
import dev.tuvalu.core.proto.Member;
import dev.tuvalu.core.proto.Role;
import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.core.service.AdminService;
import dev.tuvalu.frontend.NodeServices;
import dev.tuvalu.monitoring.ServerFaults;
import dev.tuvalu.node.RoleAssembler;
import dev.tuvalu.simulation.history.History;
import dev.tuvalu.testkit.SimulatedProcess;
import dev.tuvalu.testkit.Simulator;
import io.micrometer.core.instrument.Counter;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One simulated process that runs a production role, assembled again at each restart. */
public final class SimulatedNode {
    private static final int DATA_LOOP_COUNT = 2;

    /** Simulated tasks take no CPU time, so every machine reports this load. */
    private static final int CPU_PERCENT = 40;

    private final Config config;
    private final History history;
    private final Member member;
    private final List<String> coordinators;
    private final SimulatedDisk disk = new SimulatedDisk();
    private final SimulatedProcess process;
    private @Nullable NodeServices services;
    private boolean isWarm = true;
    private String zone;
    private Release release;
    private Supplier<CompletableFuture<Void>> leaveCluster = () -> completedFuture(null);
    private @Nullable Cluster cluster;

    SimulatedNode(
            Simulator simulator,
            Config config,
            String name,
            Role role,
            Release release,
            List<String> coordinators,
            History history) {
        this.release = release;
        this.member = Member.newBuilder()
                .setName(name)
                .setRole(role)
                .setAddress(name)
                .setUrl(role == Role.COORDINATOR ? "" : name)
                .setMachine(name)
                .build();
        this.config = config;
        this.zone = Zones.readZone(config);
        this.history = history;
        this.coordinators = coordinators;
        this.process = simulator.startProcess(name, config, DATA_LOOP_COUNT, this::startRole);
    }

    public String getName() {
        return member.getName();
    }

    /** Returns the {@code node.zone} of the latest start. */
    public String getZone() {
        return zone;
    }

    public Role getRole() {
        return member.getRole();
    }

    /** Restarts the process with the cluster's configuration and {@code overrides}, such as {@code KEY=VALUE}. */
    public void restartWithOverrides(String overrides) {
        process.restart(ConfigFactory.parseString(overrides).withFallback(config));
    }

    /** Sets the release that the node reports from its next start on. */
    public void setRelease(Release release) {
        this.release = release;
    }

    /** Acts as on SIGTERM; the process exits some time later. */
    public void requestStop() {
        process.getContext().controlLoop().onComplete(leaveCluster.get(), _ -> process.crash(), _ -> process.crash());
    }

    /** Sets whether a replica's warm-up has ended, which lasts across restarts. */
    public void setWarm(boolean warm) {
        isWarm = warm;
    }

    public SimulatedDisk getDisk() {
        return disk;
    }

    public SimulatedProcess getProcess() {
        return process;
    }

    /** Returns the latest placement that the node has received. */
    public ClusterView getView() {
        return cluster == null ? ClusterView.EMPTY : cluster.getView();
    }

    /** Returns the latest start's client of the internal calls. */
    public Cluster getCluster() {
        return requireNonNull(cluster);
    }

    /** Returns the administrative calls of the latest start; a coordinator has none. */
    public AdminService getAdmin() {
        return requireNonNull(services).admin();
    }

    public boolean isReady() {
        return process.isAlive() && (services == null || services.admin().isReady());
    }

    /**
     * Returns whether all of the node's copies are complete and within {@code maxLag}, which readiness does not imply.
     */
    public boolean isCurrent(Duration maxLag) {
        StatusResponse status = services == null
                ? StatusResponse.getDefaultInstance()
                : services.admin().getStatus();
        return Stream.concat(status.getShardsList().stream(), Stream.of(status.getDense()))
                .noneMatch(shard -> shard.getState().equals("loading") || shard.getLagMs() > maxLag.toMillis());
    }

    /** Returns the sum of the named counters since the latest start. */
    public long getCount(String meterName) {
        return (long) process.getContext().metrics().find(meterName).counters().stream()
                .mapToDouble(Counter::count)
                .sum();
    }

    @Override
    public String toString() {
        return getName();
    }

    /** Runs a public call inside the process, so that a pause delays it and a crash leaves it pending. */
    <T> CompletableFuture<T> callService(Function<NodeServices, CompletableFuture<T>> call) {
        if (!process.isAlive()) {
            return failedFuture(new TuvaluException(ErrorCode.UNAVAILABLE, "Connection refused: node=" + getName()));
        }
        var result = new CompletableFuture<T>();
        EventLoop loop = process.getContext().controlLoop();
        NodeServices current = requireNonNull(services);
        loop.execute(() -> {
            try {
                loop.onComplete(call.apply(current), result::complete, result::completeExceptionally);
            } catch (TuvaluException error) {
                result.completeExceptionally(error);
            }
        });
        return result;
    }

    private void startRole(SimulatedProcess started) {
        zone = Zones.readZone(started.getContext().config());
        started.setMaxClusterVersion(release.getMaxClusterVersion());
        var assembler = new RoleAssembler(
                started.getContext(),
                member.toBuilder().setZone(zone).setRelease(release).build(),
                coordinators,
                () -> CompletableFuture.completedFuture(ServerFaults.NONE),
                () -> CPU_PERCENT);
        cluster = assembler.getCluster();
        leaveCluster = assembler::leaveCluster;
        if (member.getRole() == Role.TRAINER) {
            cluster.addListener(() -> history.recordTrainerView(getView()));
        }
        switch (member.getRole()) {
            case COORDINATOR -> assembler.startCoordinator(started.getStorage());
            case INGEST -> services = assembler.startIngest(started.getStorage(), () -> isWarm);
            case TRAINER ->
                services = assembler.startTrainer(started.getStorage(), disk.createTableMemory(started), () -> isWarm);
            default -> services = assembler.startReplica(disk.createTableMemory(started), () -> isWarm);
        }
    }
}
