package interisland.node.config;

import interisland.dns.Name;
import interisland.federation.Deed;
import interisland.federation.Federation;
import interisland.federation.Title;
import java.util.List;
import org.tomlj.MutableTomlTable;

/** The {@code [deeds.SUFFIX]} tables of a federation file, which only an export writes. */
final class DeedTables {
  private DeedTables() {}

  static Title read(Section.Value entry) {
    Name suffix = entry.checked(() -> Name.of(entry.key()));
    Title title =
        entry.table(
            section ->
                new Title(
                    suffix,
                    section
                        .optional("holder")
                        .map(holder -> deed(suffix, holder.text(), section))
                        .orElse(null),
                    section.entries("offers", DeedTables::offers).stream()
                        .flatMap(List::stream)
                        .toList(),
                    section.list("islands", Section.Value::text)));
    Title sorted = title.merge(title);
    if (!sorted.isValid()) {
      throw entry.fault("`since` may not be above `generation`");
    }
    return sorted;
  }

  private static Deed deed(Name suffix, String holder, Section section) {
    return new Deed(
        suffix,
        generation(section.key("generation")),
        generation(section.key("since")),
        holder,
        section.key("giver").text());
  }

  private static List<Title.Offer> offers(Section.Value taker) {
    return taker.list(item -> new Title.Offer(generation(item), taker.key()));
  }

  private static long generation(Section.Value value) {
    return value.whole(0, Federation.MAX_VERSION);
  }

  static void write(MutableTomlTable top, Title title) {
    MutableTomlTable table = top.getOrCreateTable(List.of("deeds", title.suffix().toString()));
    table.set("islands", title.islands());
    Deed deed = title.deed();
    if (deed != null) {
      table.set("holder", deed.holder());
      table.set("giver", deed.giver());
      table.set("generation", deed.generation());
      table.set("since", deed.since());
    }
    for (Title.Offer offer : title.offers()) {
      table
          .getOrCreateTable("offers")
          .set(
              List.of(offer.taker()),
              title.offers().stream()
                  .filter(each -> each.taker().equals(offer.taker()))
                  .map(Title.Offer::generation)
                  .toList());
    }
  }
}
