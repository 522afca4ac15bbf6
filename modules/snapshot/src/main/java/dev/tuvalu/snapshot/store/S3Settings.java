package dev.tuvalu.snapshot.store;

import static com.google.common.base.Preconditions.checkArgument;

import java.net.URI;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProviderChain;
import software.amazon.awssdk.auth.credentials.ContainerCredentialsProvider;
import software.amazon.awssdk.auth.credentials.EnvironmentVariableCredentialsProvider;
import software.amazon.awssdk.auth.credentials.InstanceProfileCredentialsProvider;
import software.amazon.awssdk.auth.credentials.ProfileCredentialsProvider;
import software.amazon.awssdk.auth.credentials.SystemPropertyCredentialsProvider;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.regions.providers.AwsProfileRegionProvider;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;

/**
 * How to reach an S3 service. Keys come from the AWS SDK's system properties, environment variables or profile, or from a container's credentials endpoint.
 *
 * @param endpoint empty for AWS
 * @param region empty for that of the AWS profile
 * @param usesInstanceRole takes the keys from the EC2 instance metadata instead, which is otherwise never contacted
 */
public record S3Settings(String endpoint, String region, boolean usesInstanceRole) {
    /** Other services than AWS usually accept any region, and expect this one. */
    private static final String DEFAULT_ENDPOINT_REGION = "us-east-1";

    /** Outlasts about a minute of failures, with the SDK's backoff of up to 20 s. */
    private static final int MAX_ATTEMPTS = 12;

    S3Client createClient() {
        AwsCredentialsProvider credentials = createCredentials();
        try {
            credentials.resolveCredentials();
        } catch (SdkException error) {
            throw new IllegalArgumentException(
                    usesInstanceRole
                            ? "The instance's role has no S3 credentials: " + error.getMessage()
                            : "S3 needs credentials: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or AWS_PROFILE, or pass --s3-instance-role",
                    error);
        }
        S3ClientBuilder builder = S3Client.builder()
                .httpClientBuilder(UrlConnectionHttpClient.builder())
                .region(resolveRegion())
                .credentialsProvider(credentials)
                .overrideConfiguration(
                        overrides -> overrides.retryStrategy(retries -> retries.maxAttempts(MAX_ATTEMPTS)))
                // Some services refuse the SDK's default checksums. Each upload has an MD5, and the snapshot its
                // SHA-256.
                .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED);
        if (!endpoint.isEmpty()) {
            checkArgument(
                    endpoint.matches("https?://[^/\\s]+(/\\S*)?"),
                    "--s3-endpoint is \"%s\"; expected a URL such as https://s3.example.com",
                    endpoint);
            builder.endpointOverride(URI.create(endpoint)).forcePathStyle(true);
        }
        return builder.build();
    }

    private AwsCredentialsProvider createCredentials() {
        return usesInstanceRole
                ? InstanceProfileCredentialsProvider.create()
                : AwsCredentialsProviderChain.of(
                        SystemPropertyCredentialsProvider.create(),
                        EnvironmentVariableCredentialsProvider.create(),
                        ProfileCredentialsProvider.create(),
                        ContainerCredentialsProvider.builder().build());
    }

    private Region resolveRegion() {
        if (!region.isEmpty()) {
            return Region.of(region);
        }
        try {
            return new AwsProfileRegionProvider().getRegion();
        } catch (SdkException error) {
            if (endpoint.isEmpty()) {
                throw new IllegalArgumentException("S3 needs a region: pass --s3-region, or set AWS_REGION", error);
            }
            return Region.of(DEFAULT_ENDPOINT_REGION);
        }
    }
}
