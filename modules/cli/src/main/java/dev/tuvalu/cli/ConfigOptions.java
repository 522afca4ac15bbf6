package dev.tuvalu.cli;

import com.typesafe.config.Config;
import dev.tuvalu.node.Configuration;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that set configuration keys. */
public final class ConfigOptions {
    @Option(names = "--config", paramLabel = "FILE", description = "A configuration file in HOCON syntax.")
    private @Nullable Path file;

    @Option(names = "--set", paramLabel = "KEY=VALUE", description = "Overrides one configuration key; repeatable.")
    private List<String> overrides = new ArrayList<>();

    public @Nullable Path getFile() {
        return file;
    }

    public List<String> getOverrides() {
        return List.copyOf(overrides);
    }

    /** Returns the overrides, then the file, then the defaults, in order of precedence. */
    public Config loadConfig() {
        return Configuration.loadConfig(file, overrides);
    }
}
