package interisland.node.config;

import interisland.dns.Name;
import interisland.federation.Excerpt;
import interisland.federation.Federation;
import interisland.federation.Party;
import interisland.federation.Title;
import interisland.federation.plan.Channel;
import interisland.federation.plan.Contact;
import interisland.federation.plan.Plan;
import interisland.federation.trust.PublicPartyKey;
import java.nio.file.Path;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tomlj.MutableTomlTable;

/** The file that all sites share: the parties, and the contact plan in absolute times. */
public final class FederationFile {

  /** What a file states, and the ION and HDTN files that it names. */
  public record Contents(Federation federation, List<Path> plans) {}

  private FederationFile() {}

  public static Federation read(Path file) {
    return read(file, new ArrayList<>());
  }

  /** Reads the file, and says what the plans that it names hold that is left out. */
  public static Federation read(Path file, List<String> warnings) {
    return Section.read(file, top -> read(top, warnings)).federation();
  }

  public static Contents contents(Path file) {
    return Section.read(file, top -> read(top, new ArrayList<>()));
  }

  private static Contents read(Section top, List<String> warnings) {
    Suffixes suffixes = new Suffixes();
    Map<Long, String> numbers = new HashMap<>();
    List<Party> parties =
        top.entries(
            "parties",
            entry ->
                entry.table(section -> party(Labels.ofEntry(entry), section, suffixes, numbers)));
    if (parties.isEmpty()) {
      throw top.fault("a federation needs at least one [parties.NAME] table");
    }
    Map<String, Long> versions = new TreeMap<>();
    top.entries("versions", entry -> Map.entry(entry.key(), entry.whole(0, Federation.MAX_VERSION)))
        .forEach(entry -> versions.put(entry.getKey(), entry.getValue()));
    List<Path> plans = new ArrayList<>();
    List<Contact> contacts = plan(top, parties, warnings, plans::add);
    List<Title> titles = top.entries("deeds", DeedTables::read);
    return new Contents(
        new Federation(parties, contacts, versions)
            .withTitles(titles)
            .withExcerpt(
                top.optional("excerpt").map(it -> it.table(FederationFile::excerpt)).orElse(null)),
        List.copyOf(plans));
  }

  private static Excerpt excerpt(Section section) {
    return new Excerpt(
        section.key("site").parsed(Labels::check),
        section.list("areas", item -> item.parsed(Name::of)));
  }

  /**
   * A table's contacts, and those of the ION and HDTN files that it names, less its blackouts. The
   * consumer hears of each such file.
   */
  static List<Contact> plan(
      Section top, @Nullable List<Party> parties, List<String> warnings, Consumer<Path> named) {
    PlanKeys keys =
        PlanKeys.absolute(
            parties == null ? null : new TreeSet<>(parties.stream().map(Party::name).toList()));
    List<Contact> contacts = new ArrayList<>(PlanKeys.all(top, "contacts", keys::contacts));
    contacts.addAll(
        PlanKeys.all(top, "plans", section -> foreign(section, parties, warnings, named)));
    Optional<String> fault = new Plan(contacts).fault();
    if (fault.isPresent()) {
      throw top.fault(fault.get());
    }
    return Blackout.cut(contacts, PlanKeys.all(top, "blackouts", keys::blackouts));
  }

  private static List<Contact> foreign(
      Section section, @Nullable List<Party> parties, List<String> warnings, Consumer<Path> named) {
    Section.Value file = section.key("file");
    if (file.text().toLowerCase(Locale.ROOT).endsWith(".toml")) {
      throw file.fault("must be an ION or HDTN plan; join TOML files end to end");
    }
    var context =
        new PlanFile.Context(
            parties, section.optional("start").map(Section.Value::instant).orElse(null));
    PlanFile plan = file.checked(() -> PlanFile.read(file.path(), context));
    named.accept(file.path());
    warnings.addAll(plan.warnings());
    return plan.contacts();
  }

  private static Party party(
      String name, Section section, Suffixes allSuffixes, Map<Long, String> numbers) {
    long number = section.key("number").whole(1, Party.MAX_NUMBER);
    String other = numbers.put(number, name);
    if (other != null) {
      throw section.key("number").fault(number + " is already the number of " + other);
    }
    Party.Kind kind =
        section.optional("kind").map(v -> v.parsed(FederationFile::kind)).orElse(Party.Kind.ISLAND);
    List<Name> suffixes = allSuffixes.read(section, name);
    if (kind != Party.Kind.ISLAND && !suffixes.isEmpty()) {
      throw section.key("suffixes").fault("only an island answers for names");
    }
    List<String> keys = section.list("keys", item -> item.parsed(PublicPartyKey::parse).text());
    if (keys.isEmpty() && kind != Party.Kind.AGENT) {
      throw section.fault(name + " has no keys; `interisland init` prints its entry with them");
    }
    boolean authority = section.flag("authority", false);
    if (authority && kind != Party.Kind.ISLAND) {
      throw section.key("authority").fault("only an island can be one");
    }
    return new Party(name, number, kind, suffixes, keys, authority);
  }

  private static Party.Kind kind(String text) {
    return Arrays.stream(Party.Kind.values())
        .filter(kind -> kind.name().equalsIgnoreCase(text))
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("must be island, relay or agent"));
  }

  /** The text of a file that holds this federation. Such texts can be joined end to end. */
  public static String format(Federation federation) {
    MutableTomlTable top = MutableTomlTable.create();
    for (Party party : federation.parties()) {
      MutableTomlTable entry = top.getOrCreateTable(List.of("parties", party.name()));
      entry.set("number", party.number());
      entry.set("kind", party.kind().name().toLowerCase(Locale.ROOT));
      if (party.kind() == Party.Kind.ISLAND) {
        entry.set("suffixes", party.suffixes().stream().map(Name::toString).toList());
      }
      if (party.authority()) {
        entry.set("authority", true);
      }
      entry.set("keys", party.keys());
    }
    new TreeMap<>(federation.versions())
        .forEach(
            (subject, version) -> top.getOrCreateTable("versions").set(List.of(subject), version));
    federation.titles().forEach(title -> DeedTables.write(top, title));
    if (federation.excerpt() instanceof Excerpt(String site, List<Name> areas)) {
      top.getOrCreateTable("excerpt").set("site", site);
      top.getOrCreateTable("excerpt").set("areas", areas.stream().map(Name::toString).toList());
    }
    if (!federation.contacts().isEmpty()) {
      top.set("contacts", federation.contacts().stream().map(FederationFile::entry).toList());
    }
    return top.toToml();
  }

  private static Map<String, Object> entry(Contact contact) {
    Map<String, Object> entry = new LinkedHashMap<>();
    entry.put("from", contact.from());
    entry.put("to", contact.to());
    entry.put("start", time(contact.startMs()));
    entry.put("end", time(contact.endMs()));
    if (contact.everyMs() != 0) {
      entry.put("every_s", contact.everyMs() / 1000.0);
    }
    if (contact.untilMs() != Contact.FOR_EVER) {
      entry.put("until", time(contact.untilMs()));
    }
    entry.put("bits_per_s", contact.bitsPerSecond());
    entry.put("delay_s", contact.delayMs() / 1000.0);
    if (contact.endDelayMs() != contact.delayMs()) {
      entry.put("end_delay_s", contact.endDelayMs() / 1000.0);
    }
    if (contact.maxBytesPerDay() != 0) {
      entry.put("max_bytes_per_day", contact.maxBytesPerDay());
    }
    Channel channel = contact.channelOrOnly();
    if (!channel.via().isEmpty()) {
      entry.put("via", channel.via());
      entry.put("backup", channel.backup());
    }
    if (channel.spareShare() != null) {
      entry.put("spare_share", channel.spareShare());
    }
    return entry;
  }

  private static OffsetDateTime time(long millis) {
    return Instant.ofEpochMilli(millis).atOffset(ZoneOffset.UTC);
  }
}
