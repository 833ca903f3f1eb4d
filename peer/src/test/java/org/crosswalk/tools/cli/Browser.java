package org.crosswalk.tools.cli;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.crosswalk.host.client.Addresses;
import org.crosswalk.host.credentials.Credentials;
import org.crosswalk.model.network.Peer;
import org.openqa.selenium.Alert;
import org.openqa.selenium.By;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.Rectangle;
import org.openqa.selenium.WebDriverException;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;

/** Headless Chromium, used as a person would: by the words on the page. Each call waits until it can be done. */
final class Browser implements AutoCloseable {
    static final int PHONE_WIDTH = 360;

    private static final int TRIES = 600;

    final ChromeDriver driver;

    Browser() {
        this(Path.of(System.getProperty("user.home")));
    }

    /** It finds the authorities that it trusts under this home folder. */
    Browser(Path home) {
        Optional<File> program = Stream.of(System.getenv("PATH").split(File.pathSeparator))
                .map(folder -> new File(folder, "chromedriver"))
                .filter(File::canExecute)
                .findFirst();
        assumeTrue(program.isPresent() || System.getenv("CI") != null, "chromedriver is not on the path");
        ChromeOptions options = new ChromeOptions()
                .addArguments(
                        "--headless", "--no-first-run", "--disable-gpu", "--disable-quic", "--window-size=1200,1200")
                .addArguments("--disable-background-networking", "--disable-component-update", "--disable-sync");
        if ("root".equals(System.getProperty("user.name"))) {
            options.addArguments("--no-sandbox");
        }
        driver = new ChromeDriver(
                new ChromeDriverService.Builder()
                        .withEnvironment(Map.of("HOME", home.toString()))
                        .usingDriverExecutable(program.orElseThrow(() -> new AssertionError("CI needs chromedriver")))
                        .build(),
                options);
    }

    void signIn(Registry registry, String peer) throws IOException {
        signIn(registry.folder, registry.network.peer(peer));
    }

    void signIn(Path network, Peer peer) throws IOException {
        signIn(peer, Credentials.of(network, peer.name()).token());
    }

    void signIn(Peer peer, String token) {
        driver.get(Addresses.apiUri(peer).toString());
        type("input", token + "\n");
        awaitText("header", peer.name());
    }

    /** The key is JSON with single quotes. */
    void openWhy(String table, String key) {
        driver.executeScript(
                "location.hash = `#why/${arguments[0]}/${encodeURIComponent(arguments[1])}`",
                table,
                key.replace('\'', '"'));
        awaitText("th", "Entered in");
    }

    void becomePhone() {
        driver.executeCdpCommand(
                "Emulation.setDeviceMetricsOverride",
                Map.of("width", PHONE_WIDTH, "height", 740, "deviceScaleFactor", 2, "mobile", true));
    }

    /** Runs this in place of each of the page's requests whose address has these words. It may call {@code send()}. */
    void intercept(String words, String script) {
        driver.executeScript("""
                const words = arguments[0], plain = window.plainFetch ??= fetch;
                window.fetch = async (url, options) => {
                  const send = () => plain(url, options);
                  if (url.includes(words)) { %s }
                  return send();
                }""".formatted(script), words);
    }

    void clickOn(String selector) {
        use(By.cssSelector(selector), WebElement::click);
    }

    Alert awaitQuestion() {
        await("a question", () -> driver.switchTo().alert() != null);
        return driver.switchTo().alert();
    }

    /** What these elements say at one moment. */
    List<String> texts(String selector) {
        String script = "return [...document.querySelectorAll(arguments[0])].map(element => element.textContent)";
        List<?> texts = (List<?>) requireNonNull(driver.executeScript(script, selector));
        return texts.stream().map(String::valueOf).toList();
    }

    String valueOf(String field) {
        return String.valueOf(driver.findElement(By.cssSelector(field)).getDomProperty("value"));
    }

    void click(String words) {
        use(
                By.xpath("(//dialog//button | //*[self::a or self::button or self::label][not(//dialog)])[text() = '"
                        + words + "']"),
                WebElement::click);
    }

    void type(String selector, String text) {
        use(By.cssSelector(selector), field -> {
            field.clear();
            field.sendKeys(text);
        });
    }

    /** Until the page has had an answer from this path. */
    void awaitRequest(String path) {
        await(
                "an answer from " + path,
                () -> Boolean.TRUE.equals(driver.executeScript(
                        "return performance.getEntriesByType('resource').some(one => one.name.endsWith(arguments[0]))",
                        path)));
    }

    void awaitText(String selector, String text) {
        awaitMatch(selector, Pattern.quote(text));
    }

    void awaitMatch(String selector, String pattern) {
        Predicate<String> shows = Pattern.compile(pattern).asPredicate();
        await(
                selector + " to show " + pattern,
                () -> driver.findElements(By.cssSelector(selector)).stream()
                        .anyMatch(element -> shows.test(String.valueOf(element.getDomProperty("textContent")))));
    }

    /** Where these elements are at one moment, which a page that is drawn anew would not allow one by one. */
    List<Rectangle> places(String selector) {
        String script = """
                return [...document.querySelectorAll(arguments[0])].map(element => element.getBoundingClientRect())
                    .map(({x, y, height, width}) => [x, y, height, width].map(Math.round).join(' ')).join('\\n')""";
        return String.valueOf(driver.executeScript(script, selector))
                .lines()
                .map(line ->
                        Stream.of(line.split(" ")).mapToInt(Integer::parseInt).toArray())
                .map(box -> new Rectangle(box[0], box[1], box[2], box[3]))
                .toList();
    }

    void screenshot(String name) throws IOException {
        Path folder = Files.createDirectories(Path.of("target/screenshots"));
        Files.write(folder.resolve(name + ".png"), driver.getScreenshotAs(OutputType.BYTES));
    }

    @Override
    public void close() {
        driver.quit();
    }

    private void use(By element, Consumer<WebElement> action) {
        await(element.toString(), () -> {
            action.accept(driver.findElement(element));
            return true;
        });
    }

    private void await(String what, BooleanSupplier done) {
        for (int i = 0; i < TRIES; i++) {
            try {
                if (done.getAsBoolean()) {
                    return;
                }
            } catch (WebDriverException _) {
                // The element is not there yet, or the page has just been drawn anew.
            }
            LockSupport.parkNanos(50_000_000);
        }
        throw new AssertionError("waited for " + what + " on:\n"
                + driver.findElement(By.tagName("body")).getText());
    }
}
