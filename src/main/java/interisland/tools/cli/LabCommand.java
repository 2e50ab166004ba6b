package interisland.tools.cli;

import interisland.base.health.Refusal;
import interisland.base.time.LabClock;
import interisland.federation.plan.Channel;
import interisland.node.config.Scenario;
import interisland.tools.client.Wording;
import interisland.tools.emulator.LinkReport;
import interisland.tools.lab.Endpoints;
import interisland.tools.lab.Lab;
import interisland.tools.lab.LabStarter;
import interisland.tools.lab.Spawner;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code interisland lab}. */
@Command(
    name = "lab",
    description = "Run a whole federation on this machine, over emulated links.",
    subcommands = {
      LabCommand.LinkCommand.class,
      GenerateCommand.class,
      SpreadCommand.class,
      HostCommand.class
    })
final class LabCommand {
  private static final double MAX_SECONDS = 1e11;
  private static final int MAX_EMULATORS = 256;

  /** The lab that a command acts on. */
  static final class Folder {
    @Option(names = "--dir", required = true, paramLabel = "DIR", description = "The lab's folder.")
    private Path path = Path.of("");

    Lab lab() throws IOException {
      return Lab.in(path);
    }
  }

  /** When a change of the clock takes effect. */
  static final class Moment {
    @Option(
        names = "--at",
        paramLabel = "UNIX_SECONDS",
        description = "In a spread lab: a wall time just ahead, the same on every host.")
    private @Nullable Long at;

    Instant await() throws InterruptedException {
      Instant wall = at == null ? Instant.now() : wallTime(at);
      Thread.sleep(Duration.between(Instant.now(), wall));
      return wall;
    }
  }

  @Command(
      description = "Start a scenario in the background, and return once all its nodes answer.")
  void up(
      @Parameters(paramLabel = "SCENARIO") Path scenario,
      @Option(
              names = "--emulators",
              paramLabel = "N",
              defaultValue = "1",
              description = "How many processes share the links. Default: 1.")
          int emulators,
      @Mixin Folder folder,
      @Mixin Output output)
      throws IOException, InterruptedException {
    requireWithin("--emulators", emulators, 1, MAX_EMULATORS);
    Lab lab =
        LabStarter.up(
            Scenario.read(scenario),
            folder.path,
            emulators,
            Spawner.detached(Main.launcher()),
            output::note);
    Endpoints endpoints = lab.endpoints();
    List<List<String>> rows = new ArrayList<>(List.of(List.of("NODE", "PID", "DNS", "HTTP")));
    endpoints
        .nodes()
        .forEach(n -> rows.add(List.of(n.name(), Long.toString(n.pid()), n.dns(), n.http())));
    endpoints
        .relays()
        .forEach(r -> rows.add(List.of(r.name(), Long.toString(r.pid()), "-", r.http())));
    output.result(
        endpoints,
        () ->
            Output.table(rows)
                + "\nThe addresses and keys are in "
                + lab.folder().resolve("endpoints.json"));
  }

  @Command(
      description = "Start a dead node again, on the same ports and whatever its folder holds.")
  void start(
      @Parameters(paramLabel = "NODE") String node, @Mixin Folder folder, @Mixin Output output)
      throws IOException, InterruptedException {
    long pid = folder.lab().start(node, Main.launcher());
    output.result(
        Map.of("name", node, "pid", pid), () -> "Started " + node + " as process " + pid + ".");
  }

  @Command(description = "Kill a node, as a crash would.")
  void kill(
      @Parameters(paramLabel = "NODE") String node, @Mixin Folder folder, @Mixin Output output)
      throws IOException, InterruptedException {
    folder.lab().kill(node);
    output.result(Map.of("name", node), () -> node + " is dead.");
  }

  @Command(description = "Move mission time forward, and deliver what is then due.")
  void skip(
      @Option(
              names = "--to",
              required = true,
              paramLabel = "SECONDS",
              description = "Seconds after the scenario's start.")
          double seconds,
      @Mixin Moment moment,
      @Mixin Folder folder,
      @Mixin Output output)
      throws IOException, InterruptedException {
    requireWithin("--to", seconds, 0, MAX_SECONDS);
    Lab lab = folder.lab();
    if (lab.seconds() > seconds) {
      output.note("That time has already passed, and mission time never goes back.");
    }
    lab.skipTo(seconds, moment.await());
    Time time = Time.of(lab);
    output.result(time, time::toString);
  }

  @Command(description = "Change how many mission seconds pass in a real second.")
  void speed(
      @Parameters(paramLabel = "N") double speed,
      @Mixin Moment moment,
      @Mixin Folder folder,
      @Mixin Output output)
      throws IOException, InterruptedException {
    requireWithin("the speed", speed, Scenario.MIN_SPEED, LabClock.MAX_SPEED);
    folder.lab().clock().setSpeed(speed, moment.await());
    Time time = Time.of(folder.lab());
    output.result(time, time::toString);
  }

  @Command(description = "Show mission time, the processes and the links.")
  void status(@Mixin Folder folder, @Mixin Output output) throws IOException {
    Lab lab = folder.lab();
    Time time = Time.of(lab);
    Map<String, Optional<Long>> pids = lab.pids();
    List<LinkReport> links = lab.linksHere();
    List<List<String>> processes = new ArrayList<>(List.of(List.of("PROCESS", "PID")));
    pids.forEach(
        (name, pid) -> processes.add(List.of(name, pid.map(String::valueOf).orElse("dead"))));
    output.result(
        Map.of("time", time, "pids", pids, "links", links),
        () -> time + "\n\n" + Output.table(processes) + "\n\n" + table(links));
  }

  @Command(description = "Stop every process of the lab. Its files stay.")
  void down(@Mixin Folder folder, @Mixin Output output) throws IOException {
    folder.lab().down();
    output.result(Map.of("running", false), () -> "The lab is down.");
  }

  private static String table(List<LinkReport> links) {
    List<List<String>> rows = new ArrayList<>();
    rows.add(List.of("FROM", "TO", "STATE", "BUNDLES", "BYTES", "IN FLIGHT", "DROPPED"));
    for (LinkReport link : links) {
      String state = link.down() ? "down" : link.open() ? "open" : "closed";
      String dropped = link.dropped() == 0 ? "0" : link.dropped() + " " + link.droppedBy();
      rows.add(
          Stream.of(
                  link.from(),
                  Channel.key(link.to(), link.via()),
                  state,
                  link.bundles(),
                  link.bytes(),
                  link.inFlight(),
                  dropped)
              .map(String::valueOf)
              .toList());
    }
    return Output.table(rows);
  }

  static Instant wallTime(long unixSeconds) {
    requireWithin("a Unix time in seconds", (double) unixSeconds, 0, MAX_SECONDS);
    return Instant.ofEpochSecond(unixSeconds);
  }

  static void requireWithin(String what, double value, double least, double most) {
    if (!(value >= least && value <= most)) {
      throw new Refusal(
          Refusal.Reason.INVALID, "%s must be from %s to %.0f".formatted(what, least, most));
    }
  }

  /** A lab's clock as it is shown. */
  record Time(double seconds, String missionTime, double speed) {
    static Time of(Lab lab) throws IOException {
      LabClock clock = lab.clock();
      return new Time(lab.seconds(), Instant.ofEpochMilli(clock.now()).toString(), clock.speed());
    }

    @Override
    public String toString() {
      return "Mission time is %s, %.0f s (%s) after the start, at speed %s."
          .formatted(missionTime, seconds, Wording.span(seconds), speed);
    }
  }

  /** {@code interisland lab link}. */
  @Command(name = "link", description = "Begin or end an outage that the plan does not announce.")
  static final class LinkCommand {
    /** The links that an order is about. */
    static final class Ends {
      @Parameters(index = "0", paramLabel = "A")
      String one = "";

      @Parameters(index = "1", paramLabel = "B")
      String other = "";

      @Option(names = "--via", paramLabel = "LINK", description = "Only this one of their links.")
      String via = "";
    }

    @Command(description = "Drop everything that A and B send each other.")
    void down(@Mixin Ends ends, @Mixin Folder folder, @Mixin Output output) throws IOException {
      set(folder, ends, true, output);
    }

    @Command(description = "Let the link between A and B follow the plan again.")
    void up(@Mixin Ends ends, @Mixin Folder folder, @Mixin Output output) throws IOException {
      set(folder, ends, false, output);
    }

    private static void set(Folder folder, Ends ends, boolean down, Output output)
        throws IOException {
      folder.lab().setLinkDown(ends.one, ends.other, ends.via, down);
      output.result(
          Map.of("between", List.of(ends.one, ends.other), "down", down),
          () ->
              "The link between %s and %s is %s."
                  .formatted(ends.one, Channel.key(ends.other, ends.via), down ? "down" : "up"));
    }
  }
}
