package dev.tuvalu.acceptance;

import static org.awaitility.Awaitility.await;

import dev.tuvalu.cli.local.PortRanges;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;

/** SeaweedFS on loopback, with one bucket and one pair of keys. The calling test is skipped if it is not installed. */
final class S3Server implements AutoCloseable {
    static final String BUCKET = "backups";
    static final String REGION = "eu-west-1";
    static final String ACCESS_KEY = "test-access-key";
    static final String SECRET_KEY = "test-secret-key";

    private final String endpoint;
    private final Process process;
    private final S3Client client;

    S3Server(Path directory) throws IOException {
        ExternalTools.assumeInstalled("type weed");
        int port = PortRanges.reserveBasePort();
        endpoint = "http://127.0.0.1:" + port;
        Files.writeString(Files.createDirectories(directory).resolve("s3.json"), """
                {"identities": [{"name": "test", "actions": ["Admin", "Read", "Write", "List"],
                  "credentials": [{"accessKey": "%s", "secretKey": "%s"}]}]}
                """.formatted(ACCESS_KEY, SECRET_KEY));
        var command = new ArrayList<>(List.of(
                "weed",
                "server",
                "-dir=.",
                "-ip=127.0.0.1",
                "-master.telemetry=false",
                "-master.volumeSizeLimitMB=256",
                "-volume.max=32",
                "-volume.minFreeSpace=0",
                "-filer.localSocket=filer.sock",
                "-s3",
                "-s3.config=s3.json",
                "-s3.localSocket=s3.sock",
                "-s3.port.iceberg=0"));
        for (String service : List.of("s3", "master", "volume", "filer")) {
            command.add("-%s.port=%d".formatted(service, port++));
            command.add("-%s.port.grpc=%d".formatted(service, port++));
        }
        process = new ProcessBuilder(command)
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve("weed.log").toFile())
                .start();
        Runtime.getRuntime().addShutdownHook(new Thread(process::destroyForcibly));
        client = S3Client.builder()
                .httpClientBuilder(UrlConnectionHttpClient.builder())
                .endpointOverride(URI.create(endpoint))
                .forcePathStyle(true)
                .region(Region.of(REGION))
                .credentialsProvider(
                        StaticCredentialsProvider.create(AwsBasicCredentials.create(ACCESS_KEY, SECRET_KEY)))
                .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                .build();
        await().atMost(Duration.ofMinutes(2)).ignoreExceptions().until(() -> {
            if (client.listBuckets().buckets().isEmpty()) {
                client.createBucket(request -> request.bucket(BUCKET));
            }
            return client.putObject(
                            request -> request.bucket(BUCKET).key("ready"), RequestBody.fromBytes(new byte[1 << 16]))
                    != null;
        });
    }

    static String formatLocation(String prefix) {
        return "s3://" + BUCKET + "/" + prefix;
    }

    String getEndpoint() {
        return endpoint;
    }

    S3Client getClient() {
        return client;
    }

    /** Gives a command the endpoint, the region and the keys, and no other setting of AWS. */
    ProcessBuilder configureCommand(ProcessBuilder command) {
        command.environment().keySet().removeIf(name -> name.startsWith("AWS_"));
        command.environment()
                .putAll(Map.of(
                        "AWS_ENDPOINT_URL",
                        endpoint,
                        "AWS_REGION",
                        REGION,
                        "AWS_ACCESS_KEY_ID",
                        ACCESS_KEY,
                        "AWS_SECRET_ACCESS_KEY",
                        SECRET_KEY));
        return command;
    }

    List<String> listFiles(String prefix) {
        return client.listObjectsV2(request -> request.bucket(BUCKET).prefix(prefix + "/")).contents().stream()
                .map(object -> object.key().substring(prefix.length() + 1))
                .toList();
    }

    int countUploads() {
        return client.listMultipartUploads(request -> request.bucket(BUCKET))
                .uploads()
                .size();
    }

    @Override
    public void close() {
        client.close();
        process.destroyForcibly().onExit().join();
    }
}
