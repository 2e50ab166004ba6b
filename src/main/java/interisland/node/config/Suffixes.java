package interisland.node.config;

import interisland.dns.Name;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Reads islands' suffixes, and sees that no two islands claim the same one. */
final class Suffixes {
  private final Map<Name, String> owners = new HashMap<>();

  List<Name> read(Section section, String island) {
    return section.list(
        "suffixes",
        item -> {
          Name suffix = item.parsed(Name::of);
          String other = owners.put(suffix, island);
          if (other != null) {
            throw item.fault(suffix + " is already a suffix of " + other);
          }
          return suffix;
        });
  }
}
