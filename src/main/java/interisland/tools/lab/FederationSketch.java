package interisland.tools.lab;

import interisland.base.health.Refusal;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;

/**
 * Writes the scenario of a large federation. Earth reaches each hub through two deep-space relays,
 * and each hub reaches its outposts through two local ones, so any one relay can die. Every island
 * has a zone. Outposts follow Earth's, and Earth and the hubs follow all.
 *
 * @param islands all of them: Earth, the hubs and the outposts
 * @param nodes the gateways of each island
 * @param names the hosts in each zone but Earth's
 * @param deadShare the share of hubs that lose one of their four relays for days, unannounced
 */
public record FederationSketch(
    int islands,
    int nodes,
    int earthNames,
    int names,
    double loss,
    double deadShare,
    double speed,
    long seed) {
  private static final int OUTPOSTS_A_HUB = 30;
  private static final long HOUR = 3600;
  private static final long DAY = 24 * HOUR;
  private static final long ORBIT = 2 * HOUR;
  private static final long PASS = 1200;
  private static final List<String> SIDES = List.of("a", "b");

  /** One line of the plan, both ways. */
  private record Link(
      String from, String to, long start, long length, long every, long rate, double delay) {}

  public int hubs() {
    return Math.ceilDiv(islands - 1, OUTPOSTS_A_HUB + 1);
  }

  public int processes() {
    return islands * nodes + hubs() * 2 * SIDES.size();
  }

  /**
   * Writes {@code scenario.toml} and {@code zones/}, and returns the first. The seed fixes both.
   */
  public Path write(Path folder) throws IOException {
    Path file = folder.resolve("scenario.toml");
    if (Files.exists(file) || Files.exists(folder.resolve("zones"))) {
      throw new Refusal(Refusal.Reason.CONFLICT, folder + " already has a scenario.toml or zones");
    }
    Files.createDirectories(folder.resolve("zones"));
    Random random = new Random(seed);
    StringBuilder parties = new StringBuilder(island(folder, "earth", earthNames, "*."));
    List<Link> links = new ArrayList<>();
    List<String> relays = new ArrayList<>();
    for (int hub = 1; hub <= hubs(); hub++) {
      parties.append(island(folder, "hub" + hub, names, "*."));
      long delay = random.nextLong(180, 1320);
      long rise = random.nextLong(10 * HOUR);
      for (int side = 0; side < SIDES.size(); side++) {
        String trunk = "trunk" + hub + SIDES.get(side);
        String orbiter = "orbiter" + hub + SIDES.get(side);
        relays.addAll(List.of(trunk, orbiter));
        // The first window opens at once, and the second side's overlaps it and covers the rest of
        // the day.
        links.add(
            new Link(
                "earth",
                trunk,
                side * (rise + 4 * HOUR),
                side == 0 ? 14 * HOUR : 20 * HOUR - rise,
                DAY,
                2_000_000,
                (double) delay));
        links.add(new Link(trunk, "hub" + hub, 0, DAY, DAY, 8_000_000, 0.1));
        links.add(new Link("hub" + hub, orbiter, 0, DAY, DAY, 8_000_000, 0.1));
      }
    }
    for (int outpost = 1; outpost < islands - hubs(); outpost++) {
      parties.append(island(folder, "outpost" + outpost, names, "earth."));
      long rise = random.nextLong(ORBIT / 2);
      for (int side = 0; side < SIDES.size(); side++) {
        String orbiter = "orbiter" + ((outpost - 1) % hubs() + 1) + SIDES.get(side);
        links.add(
            new Link(
                orbiter, "outpost" + outpost, rise + side * ORBIT / 2, PASS, ORBIT, 500_000, 0.02));
      }
    }
    String head =
        "# %d islands and %d relays.\nspeed = %s\nseed = %d\nrelays = [%s]\n"
            .formatted(
                islands,
                relays.size(),
                speed,
                seed,
                relays.stream().map(name -> '"' + name + '"').collect(Collectors.joining(", ")));
    return Files.writeString(
        file,
        head
            + parties
            + links.stream().map(this::contact).collect(Collectors.joining())
            + deaths(relays, links, random));
  }

  private String island(Path folder, String name, int hosts, String replicate) throws IOException {
    try (var zone = Files.newBufferedWriter(folder.resolve("zones/" + name + ".zone"))) {
      zone.write(
          "$ORIGIN "
              + name
              + ".\n$TTL 300\n@ SOA ns hostmaster 1 3600 600 1209600 300\n@ NS ns\nns A 10.0.0.53\n");
      for (int host = 0; host < hosts; host++) {
        zone.write(
            "host"
                + host
                + " A 10."
                + (host >> 16 & 0xff)
                + "."
                + (host >> 8 & 0xff)
                + "."
                + (host & 0xff)
                + "\n");
      }
    }
    return "\n[islands.%1$s]\nnodes = %2$d\nsuffixes = [\"%1$s.\"]\nzones = [\"zones/%1$s.zone\"]\nreplicate = [\"%3$s\"]\n"
        .formatted(name, nodes, replicate);
  }

  private String contact(Link link) {
    return span("contacts", link, link.start(), link.start() + link.length())
        + "every_s = %d\nbits_per_s = %d\ndelay_s = %s\nloss = %s\n"
            .formatted(link.every(), link.rate(), link.delay(), loss);
  }

  /**
   * A dead relay is silent on all its links, from some time in the first day, for two to four days.
   */
  private String deaths(List<String> relays, List<Link> links, Random random) {
    StringBuilder text = new StringBuilder();
    int each = relays.size() / hubs();
    for (int hub = 0; hub < Math.ceil(deadShare * hubs()); hub++) {
      String relay = relays.get(hub * each + random.nextInt(each));
      long start = random.nextLong(2 * HOUR, DAY);
      long end = start + random.nextLong(2 * DAY, 4 * DAY);
      links.stream()
          .filter(link -> link.from().equals(relay) || link.to().equals(relay))
          .forEach(
              link ->
                  text.append(span("blackouts", link, start, end)).append("announced = false\n"));
    }
    return text.toString();
  }

  private static String span(String table, Link link, long start, long end) {
    return "\n[[%s]]\nfrom = \"%s\"\nto = \"%s\"\nboth_ways = true\nstart_s = %d\nend_s = %d\n"
        .formatted(table, link.from(), link.to(), start, end);
  }
}
