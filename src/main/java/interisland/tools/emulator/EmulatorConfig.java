package interisland.tools.emulator;

import interisland.node.config.Addresses;
import interisland.node.config.Scenario;
import interisland.node.config.Section;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.tomlj.MutableTomlTable;

/**
 * One emulator process's share of a scenario.
 *
 * @param token what a caller must show to take a link down or bring it up
 * @param reserved ports that it holds, to tell other labs that their blocks are taken
 */
public record EmulatorConfig(
    Path scenario,
    Path clock,
    InetSocketAddress http,
    String token,
    List<InetSocketAddress> reserved,
    List<Link> links) {

  /** One direction: what arrives at {@code listen} goes to every address in {@code deliver}. */
  public record Link(
      Scenario.Direction way, InetSocketAddress listen, List<InetSocketAddress> deliver) {}

  public static EmulatorConfig read(Path file) {
    return Section.read(
        file,
        top ->
            new EmulatorConfig(
                top.key("scenario").path(),
                top.key("lab_clock").path(),
                top.key("http").address(),
                top.key("token").text(),
                top.list("reserved", Section.Value::address),
                top.list("links", item -> item.table(EmulatorConfig::link))));
  }

  private static Link link(Section section) {
    return new Link(
        new Scenario.Direction(
            section.key("from").text(),
            section.key("to").text(),
            section.optional("via").map(Section.Value::text).orElse("")),
        section.key("listen").address(),
        section.list("deliver", Section.Value::address));
  }

  public String toToml() {
    return MutableTomlTable.create()
        .set("scenario", scenario.toString())
        .set("lab_clock", clock.toString())
        .set("http", Addresses.format(http))
        .set("token", token)
        .set("reserved", Addresses.format(reserved))
        .set("links", links.stream().map(EmulatorConfig::entry).toList())
        .toToml();
  }

  private static Map<String, Object> entry(Link link) {
    Map<String, Object> entry =
        new TreeMap<>(
            Map.of(
                "from", link.way().from(),
                "to", link.way().to(),
                "listen", Addresses.format(link.listen()),
                "deliver", Addresses.format(link.deliver())));
    if (!link.way().via().isEmpty()) {
      entry.put("via", link.way().via());
    }
    return entry;
  }
}
