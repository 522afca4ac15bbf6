package dev.tuvalu.storage.zookeeper;

import com.google.protobuf.ByteString;
import dev.tuvalu.core.storage.StoredMessages;
import dev.tuvalu.storage.proto.SlowCoordinatorReports;
import dev.tuvalu.storage.proto.SlowCoordinatorReports.Report;
import java.util.Set;

/** The coordinators' reports about each other. A single report is ignored, because its sender may be slow. */
public record SlowCoordinators(SlowCoordinatorReports message) {
    public static final String PATH = "/slow-coordinators";
    static final SlowCoordinators NONE = new SlowCoordinators(SlowCoordinatorReports.getDefaultInstance());

    private static final int FORMAT_VERSION = 1;

    public static SlowCoordinators decodeReports(ByteString bytes) {
        if (bytes.isEmpty()) {
            return NONE;
        }
        var message = StoredMessages.parseMessage(PATH, SlowCoordinatorReports.parser(), bytes);
        StoredMessages.checkVersion(PATH, message.getFormatVersion(), FORMAT_VERSION);
        return new SlowCoordinators(message);
    }

    /** Returns whether a majority of all {@code serverCount} servers reports {@code server}. */
    boolean isSlow(String server, int serverCount) {
        long reportCount = message.getReportsMap().values().stream()
                .filter(report -> report.getSlowServersList().contains(server))
                .count();
        return reportCount > serverCount / 2;
    }

    Set<String> getReport(String reporter) {
        return Set.copyOf(message.getReportsOrDefault(reporter, Report.getDefaultInstance())
                .getSlowServersList());
    }

    public ByteString encodeWithReport(String reporter, Set<String> slowServers) {
        var changed = message.toBuilder().setFormatVersion(FORMAT_VERSION).removeReports(reporter);
        if (!slowServers.isEmpty()) {
            changed.putReports(
                    reporter, Report.newBuilder().addAllSlowServers(slowServers).build());
        }
        return changed.build().toByteString();
    }
}
