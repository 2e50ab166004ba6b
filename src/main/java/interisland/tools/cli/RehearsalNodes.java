package interisland.tools.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintWriter;
import java.lang.ProcessBuilder.Redirect;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The process that runs all the nodes of a rehearsal. Each line of its input names a config, and it
 * ends with its input, or with any of its nodes.
 */
final class RehearsalNodes implements AutoCloseable {
  private final Process process;
  private final PrintWriter configs;

  /** Starts the process with this command line, which lacks only the main class. */
  RehearsalNodes(List<String> java) throws IOException {
    List<String> command = new ArrayList<>(java);
    command.add(RehearsalNodes.class.getName());
    process = new ProcessBuilder(command).inheritIO().redirectInput(Redirect.PIPE).start();
    configs = new PrintWriter(process.outputWriter(UTF_8), true);
  }

  static void main() throws IOException {
    BufferedReader input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    for (String config = input.readLine(); config != null; config = input.readLine()) {
      var _ = inThread("node", config).whenComplete((_, _) -> Runtime.getRuntime().halt(1));
    }
    System.exit(0);
  }

  /** Runs a command in this process, and gives its status in the end. */
  static CompletableFuture<Integer> inThread(String... arguments) {
    return CompletableFuture.supplyAsync(
        () -> Main.run(arguments), Thread.ofPlatform().daemon()::start);
  }

  /** Starts a node, and gives the process's status in the end. */
  CompletableFuture<Integer> start(String config) {
    configs.println(config);
    return process.onExit().thenApply(Process::exitValue);
  }

  /** Does not wait, so that both processes write their caches at once. */
  @Override
  public void close() {
    configs.close();
  }
}
