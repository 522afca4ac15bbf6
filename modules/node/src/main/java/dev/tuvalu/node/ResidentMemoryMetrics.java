package dev.tuvalu.node;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.MeterBinder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reports the process's resident set, which the JVM's own meters miss because the tables are off the heap. */
final class ResidentMemoryMetrics implements MeterBinder {
    private static final Path STATUS_FILE = Path.of("/proc/self/status");
    private static final Pattern RESIDENT_KIBIBYTES = Pattern.compile("VmRSS:\\s+(\\d+) kB");

    @Override
    public void bindTo(MeterRegistry registry) {
        Gauge.builder("process.resident.memory", ResidentMemoryMetrics::readResidentBytes)
                .description("Resident memory of the process")
                .baseUnit("bytes")
                .register(registry);
    }

    private static double readResidentBytes() {
        try {
            Matcher line = RESIDENT_KIBIBYTES.matcher(Files.readString(STATUS_FILE));
            return line.find() ? Long.parseLong(line.group(1)) * 1024.0 : Double.NaN;
        } catch (IOException _) {
            return Double.NaN;
        }
    }
}
