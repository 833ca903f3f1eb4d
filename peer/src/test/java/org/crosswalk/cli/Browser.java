package org.crosswalk.cli;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.openqa.selenium.By;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.WebDriverException;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;

/** Headless Chromium, used as a person would: by the words on the page. Each call waits until it can be done. */
final class Browser implements AutoCloseable {
    private static final int TRIES = 600;

    final ChromeDriver driver;

    Browser() {
        Optional<File> program = Stream.of(System.getenv("PATH").split(File.pathSeparator))
                .map(folder -> new File(folder, "chromedriver"))
                .filter(File::canExecute)
                .findFirst();
        assumeTrue(program.isPresent(), "chromedriver is not on the path");
        ChromeOptions options = new ChromeOptions()
                .addArguments("--headless", "--disable-gpu", "--disable-quic", "--window-size=1200,800")
                .addArguments("--disable-background-networking", "--disable-component-update", "--disable-sync");
        if ("root".equals(System.getProperty("user.name"))) {
            options.addArguments("--no-sandbox");
        }
        driver = new ChromeDriver(
                new ChromeDriverService.Builder()
                        .usingDriverExecutable(program.get())
                        .build(),
                options);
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

    void awaitText(String selector, String text) {
        await(
                selector + " to show " + text,
                () -> driver.findElements(By.cssSelector(selector)).stream()
                        .anyMatch(element -> String.valueOf(element.getDomProperty("textContent"))
                                .contains(text)));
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
