package dev.tuvalu.acceptance;

import static dev.tuvalu.acceptance.ExternalTools.assumeInstalled;
import static dev.tuvalu.acceptance.ExternalTools.runScript;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;

/** Installs the Python package in a new virtual environment, which takes the dependencies from the python3 on PATH. */
final class PythonPackage {
    private static final String OFFLINE_OPTIONS = "--quiet --no-index --no-build-isolation --no-cache-dir";

    private PythonPackage() {}

    /** Builds an sdist of the working tree and a wheel of that. Returns the environment's interpreter. */
    static String installWheel(Path directory) throws IOException {
        String python = createEnvironment(directory);
        // A build writes into its source directory, which concurrent tests would share.
        runScript("""
                mkdir %1$s/source
                cp --recursive --parents pyproject.toml python docs/python.md modules/api/src/main/proto %1$s/source
                cd %1$s/source
                %2$s -c 'from setuptools import build_meta; build_meta.build_sdist("..")'
                cd ..
                rm -r source
                %2$s -m pip wheel %3$s --no-deps tuvalu-*.tar.gz
                %2$s -m pip install %3$s tuvalu-*.whl
                """.formatted(directory, python, OFFLINE_OPTIONS)).assertSuccess();
        return python;
    }

    /** Installs the current commit. Returns the environment's interpreter. */
    static String installFromGit(Path directory) throws IOException {
        assumeInstalled("git rev-parse HEAD");
        String python = createEnvironment(directory);
        runScript("%s -m pip install %s git+file://%s".formatted(python, OFFLINE_OPTIONS, ExternalTools.REPOSITORY))
                .assertSuccess();
        return python;
    }

    /** Returns the first Python code block of a document. */
    static String readExample(String document) throws IOException {
        return Pattern.compile("(?s)```python\n(.*?)```")
                .matcher(Files.readString(ExternalTools.REPOSITORY.resolve(document)))
                .results()
                .findFirst()
                .orElseThrow()
                .group(1);
    }

    private static String createEnvironment(Path directory) throws IOException {
        assumeInstalled("python3 -c 'import grpc_tools, numpy, pip, setuptools'");
        runScript("python3 -m venv --system-site-packages --without-pip " + directory.resolve("venv"))
                .assertSuccess();
        return directory.resolve("venv/bin/python").toString();
    }
}
