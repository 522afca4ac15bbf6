package dev.tuvalu.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.logging.Level;
import java.util.stream.Stream;
import org.assertj.core.api.ListAssert;
import org.openqa.selenium.By;
import org.openqa.selenium.Dimension;
import org.openqa.selenium.Keys;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.logging.LogEntry;
import org.openqa.selenium.logging.LogType;

/** Headless Chromium. A test that starts one is skipped unless chromium and chromedriver are on the PATH. */
final class Browser implements AutoCloseable {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);
    private static final String SELECT_VISIBLE_TEXTS = """
            return [...document.querySelectorAll(arguments[0])]
                .filter(element => element.checkVisibility())
                .map(element => element.textContent);
            """;

    private final ChromeDriver driver;

    Browser() throws IOException {
        ExternalTools.assumeInstalled("type chromium chromedriver");
        var options = new ChromeOptions()
                .setBinary(findProgram("chromium"))
                .addArguments(
                        "--headless",
                        "--window-size=1500,1400",
                        "--disable-gpu",
                        "--disable-quic",
                        "--disable-component-update",
                        "--disable-background-networking");
        if (System.getProperty("user.name").equals("root")) {
            options.addArguments("--no-sandbox");
        }
        driver = new ChromeDriver(
                new ChromeDriverService.Builder()
                        .usingDriverExecutable(findProgram("chromedriver"))
                        .build(),
                options);
    }

    void openPage(String url) {
        driver.get(url);
    }

    /** Waits for the page's viewport, which Chromium resizes after the window. */
    void resizeWindow(int widthPixels) {
        driver.manage().window().setSize(new Dimension(widthPixels, 1400));
        await().atMost(TIMEOUT)
                .untilAsserted(() -> assertThat(evaluateAsJson("innerWidth")).isEqualTo(Integer.toString(widthPixels)));
    }

    void submitText(String selector, String text) {
        driver.findElement(By.cssSelector(selector)).sendKeys(text, Keys.ENTER);
    }

    /** Waits until the texts of the visible elements that match {@code selector} satisfy {@code assertion}. */
    @SuppressWarnings("unchecked")
    void awaitTexts(String selector, Consumer<ListAssert<String>> assertion) {
        await().atMost(TIMEOUT)
                .untilAsserted(() ->
                        assertion.accept(assertThat((List<String>) driver.executeScript(SELECT_VISIBLE_TEXTS, selector))
                                .as(selector)));
    }

    void awaitHealthyVerdict() {
        awaitTexts("#verdict-title, #reasons li", texts -> texts.containsExactly("The cluster is healthy"));
    }

    String evaluateAsJson(String expression) {
        return (String) driver.executeScript("return JSON.stringify(" + expression + ")");
    }

    /** Returns the uncaught exceptions, failed loads and policy violations since the previous call. */
    List<String> takeErrors() {
        return driver.manage().logs().get(LogType.BROWSER).getAll().stream()
                .filter(entry -> entry.getLevel().equals(Level.SEVERE))
                .map(LogEntry::getMessage)
                .toList();
    }

    /** Saves the window as target/NAME.png, for visual inspection. */
    void saveScreenshot(String name) throws IOException {
        Files.write(Path.of("target", name + ".png"), driver.getScreenshotAs(OutputType.BYTES));
    }

    @Override
    public void close() {
        driver.quit();
    }

    private static File findProgram(String name) {
        return Stream.of(System.getenv("PATH").split(File.pathSeparator, -1))
                .map(directory -> new File(directory, name))
                .filter(File::canExecute)
                .findFirst()
                .orElseThrow();
    }
}
