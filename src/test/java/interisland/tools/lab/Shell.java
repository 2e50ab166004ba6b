package interisland.tools.lab;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import interisland.base.codec.Json;
import interisland.base.store.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Runs a program to its end, as a user would. */
public final class Shell {
  /** Long enough for the launcher to build on a slow machine. */
  private static final Duration PATIENCE = Duration.ofMinutes(10);

  public static final Path LAUNCHER = Path.of("bin/interisland").toAbsolutePath();

  private Shell() {}

  /** What a program printed, and how it ended. */
  public record Result(int status, String out, String err) {
    /** Its standard output, if it succeeded. */
    public String ok() {
      assertThat(status).as("the exit status, after:%n%s%s", out, err).isZero();
      return out;
    }

    /** The standard output of a {@code status} that found trouble. */
    public String alarmed() {
      assertThat(status).as("the exit status, after:%n%s%s", out, err).isEqualTo(5);
      return out;
    }

    public JsonNode json() {
      return Json.MAPPER.readTree(out);
    }
  }

  public static Result interisland(Object... arguments) {
    return run(Stream.concat(Stream.of(LAUNCHER), Stream.of(arguments)).toArray());
  }

  public static Result run(Object... command) {
    return feed("", command);
  }

  /** Runs a program with this text as its standard input. Lists among the words are spliced in. */
  public static Result feed(String input, Object... command) {
    try {
      Path folder = Files.createTempDirectory("interisland-shell-");
      Process process =
          new ProcessBuilder(words(Arrays.asList(command)).toList())
              .redirectInput(Files.writeString(folder.resolve("in"), input).toFile())
              .redirectOutput(folder.resolve("out").toFile())
              .redirectError(folder.resolve("err").toFile())
              .start();
      try {
        assertThat(process.waitFor(PATIENCE)).as("%s ends", List.of(command)).isTrue();
        return new Result(
            process.exitValue(),
            Files.readString(folder.resolve("out")),
            Files.readString(folder.resolve("err")));
      } finally {
        process.destroy();
        Folders.delete(folder);
      }
    } catch (IOException | InterruptedException e) {
      throw new AssertionError("cannot run " + command[0], e);
    }
  }

  /** Skips the test where a program is not installed, except in CI, which must have it. */
  public static void require(String program) {
    boolean installed = run("sh", "-c", "command -v \"$0\"", program).status() == 0;
    assumeTrue(installed || System.getenv("CI") != null, program + " is not installed");
  }

  private static Stream<String> words(Object word) {
    return word instanceof List<?> list
        ? list.stream().flatMap(Shell::words)
        : Stream.of(word.toString());
  }
}
