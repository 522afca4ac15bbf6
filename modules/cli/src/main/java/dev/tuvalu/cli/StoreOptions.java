package dev.tuvalu.cli;

import static com.google.common.base.Preconditions.checkArgument;

import dev.tuvalu.snapshot.store.DirectoryStore;
import dev.tuvalu.snapshot.store.S3Settings;
import dev.tuvalu.snapshot.store.S3Store;
import dev.tuvalu.snapshot.store.SnapshotStore;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** Opens the location of a snapshot, which is a directory or {@code s3://BUCKET/PREFIX}. */
final class StoreOptions {
    @Option(
            names = "--s3-endpoint",
            paramLabel = "URL",
            defaultValue = "${env:AWS_ENDPOINT_URL_S3:-${env:AWS_ENDPOINT_URL:-}}",
            description = "Of an S3 service other than AWS. Default: $AWS_ENDPOINT_URL_S3 or $AWS_ENDPOINT_URL.")
    private String endpoint = "";

    @Option(
            names = "--s3-region",
            paramLabel = "REGION",
            defaultValue = "${env:AWS_REGION:-${env:AWS_DEFAULT_REGION:-}}",
            description = "Default: $AWS_REGION, $AWS_DEFAULT_REGION, or that of the AWS profile.")
    private String region = "";

    @Option(
            names = "--s3-instance-role",
            description = "Uses the EC2 instance's role, instead of $AWS_ACCESS_KEY_ID or the AWS profile.")
    private boolean usesInstanceRole;

    SnapshotStore openStore(String location) {
        if (location.startsWith(S3Store.SCHEME)) {
            return new S3Store(location, new S3Settings(endpoint, region, usesInstanceRole));
        }
        // Any other URL would become a local directory, which is no backup.
        checkArgument(
                !location.matches("(?i)[a-z][a-z0-9+.-]*://.*|s3:.*"),
                "The location is \"%s\"; expected a directory or s3://BUCKET/PREFIX",
                location);
        return new DirectoryStore(Path.of(location));
    }
}
