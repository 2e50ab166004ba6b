package interisland.tools.cli;

import static java.net.HttpURLConnection.HTTP_CONFLICT;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;
import static java.nio.charset.StandardCharsets.UTF_8;

import interisland.base.health.Refusal;
import interisland.node.site.PrivateFiles;
import interisland.tools.client.ApiClient;
import interisland.tools.client.ApiException;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** {@code interisland inbox}. */
@Command(name = "inbox", description = "Print answered tickets, and run a command as they come.")
final class InboxCommand implements Callable<Integer> {
  private static final int TOO_MANY = 429;
  private static final Duration WAIT = Duration.ofSeconds(25);
  private static final Duration FIRST_PAUSE = Duration.ofSeconds(1);
  private static final Duration LONGEST_PAUSE = Duration.ofSeconds(30);
  private static final Duration FRUITLESS_PAUSE = Duration.ofSeconds(10);
  private static final Pattern PLACE = Pattern.compile("(own|all) (\\d{1,18}) (\\d{1,18})\\s*");

  @Option(names = "--follow", description = "Wait for more, through restarts and outages.")
  private boolean follows;

  @Option(names = "--all", description = "Every requester's, without records. It needs admin.")
  private boolean all;

  @Option(
      names = "--exec",
      paramLabel = "COMMAND",
      description = "A shell command to run after each page, with that page as its input.")
  private @Nullable String command;

  @Option(
      names = "--place",
      paramLabel = "FILE",
      description = "Keeps how far it has read. That moves on once COMMAND has exited with 0.")
  private @Nullable Path placeFile;

  @Mixin private final Target target = new Target();
  @Mixin private final Output output = new Output();

  private long after;
  private long epoch;

  @Override
  public Integer call() throws IOException, InterruptedException {
    ApiClient island = all ? target.authorized() : target.anonymous();
    readPlace();
    Duration pause = FIRST_PAUSE;
    while (true) {
      try {
        if (!takePage(island) && !follows) {
          return 0;
        }
        pause = FIRST_PAUSE;
      } catch (IOException failure) {
        if (!follows || !mayPass(failure)) {
          throw failure;
        }
        output.note("trying again in %d s: %s".formatted(pause.toSeconds(), failure.getMessage()));
        Thread.sleep(pause);
        pause =
            pause.multipliedBy(2).compareTo(LONGEST_PAUSE) < 0
                ? pause.multipliedBy(2)
                : LONGEST_PAUSE;
      }
    }
  }

  private static boolean mayPass(IOException failure) {
    return !(failure instanceof ApiException refusal)
        || refusal.status() == HTTP_UNAVAILABLE
        || refusal.status() == TOO_MANY;
  }

  /** Returns false at the inbox's end. */
  private boolean takePage(ApiClient island) throws IOException, InterruptedException {
    JsonNode page;
    try {
      String path =
          Order.path(
              all ? "/v1/admin/inbox" : "/v1/inbox",
              "after",
              after,
              "epoch",
              after == 0 ? null : epoch,
              "wait_s",
              follows ? WAIT.toSeconds() : 0);
      page = island.get(path, WAIT.multipliedBy(2)).body();
    } catch (ApiException refusal) {
      if (refusal.status() != HTTP_CONFLICT || !refusal.body().has("after")) {
        throw refusal;
      }
      output.note(String.valueOf(refusal.getMessage()));
      moveTo(refusal.body().path("after").asLong(), refusal.body().path("epoch").asLong());
      return true;
    }
    List<JsonNode> answers = page.path("answers").valueStream().toList();
    if (answers.isEmpty()) {
      return false;
    }
    if (page.has("expired_through")) {
      output.note("the answers up to " + page.path("expired_through") + " were dropped for room");
    }
    StringBuilder lines = new StringBuilder();
    for (JsonNode answer : answers) {
      output.result(answer, () -> line(answer));
      lines.append(output.wording(answer, () -> line(answer))).append('\n');
    }
    if (command != null) {
      run(command, lines.toString());
    }
    moveTo(answers.getLast().path("seq").asLong(), page.path("epoch").asLong());
    if (follows && command != null && answers.stream().allMatch(InboxCommand::bringsNothing)) {
      Thread.sleep(FRUITLESS_PAUSE);
    }
    return true;
  }

  /** A retry of such a name is a new miss, whose ticket may end in the same way at once. */
  private static boolean bringsNothing(JsonNode answer) {
    return List.of("refused", "incomplete").contains(answer.path("status").asString(""));
  }

  private static String line(JsonNode answer) {
    return Stream.of("seq", "name", "type", "status")
        .filter(answer::has)
        .map(field -> answer.path(field).asString())
        .collect(Collectors.joining(" "));
  }

  /** Any host chooses the names, so none reaches the shell's command line. */
  private static void run(String command, String input) throws IOException, InterruptedException {
    Process process =
        new ProcessBuilder("/bin/sh", "-c", command)
            .inheritIO()
            .redirectInput(Redirect.PIPE)
            .start();
    try (OutputStream in = process.getOutputStream()) {
      in.write(input.getBytes(UTF_8));
    } catch (IOException _) {
      // A command need not read its input.
    }
    if (process.waitFor() != 0) {
      throw new IOException("the command exited with " + process.exitValue());
    }
  }

  private void readPlace() throws IOException {
    if (placeFile == null) {
      return;
    }
    String text = Files.exists(placeFile) ? Files.readString(placeFile) : "";
    Matcher place = PLACE.matcher(text);
    if (text.isBlank()) {
      moveTo(0, 0); // a file that cannot be written fails before the command has run
    } else if (place.matches() && place.group(1).equals(kind())) {
      after = Long.parseLong(place.group(2));
      epoch = Long.parseLong(place.group(3));
    } else {
      throw Refusal.invalid(
          placeFile + " is no place of `inbox" + (all ? " --all`" : "` without --all"));
    }
  }

  private void moveTo(long seq, long ofEpoch) throws IOException {
    after = seq;
    epoch = ofEpoch;
    if (placeFile != null) {
      PrivateFiles.replace(placeFile, kind() + " " + after + " " + epoch + "\n");
    }
  }

  private String kind() {
    return all ? "all" : "own";
  }
}
