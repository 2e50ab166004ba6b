package interisland.origin.update;

import interisland.base.health.Refusal;
import interisland.dns.Name;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How far a list of transactions got.
 *
 * @param count how many, from the first, are saved and shown, those that changed nothing included
 * @param serials each zone's serial after the last of those
 * @param refusal why the next was not; after UNAVAILABLE, later ones may have been saved too
 */
public record Applied(int count, Map<Name, Integer> serials, @Nullable Refusal refusal) {
  static final Applied NONE = new Applied(0, Map.of(), null);

  /** The outcomes of a list's parts, in order, as one. */
  static Applied sum(List<Applied> parts) {
    Map<Name, Integer> serials = new LinkedHashMap<>();
    parts.forEach(part -> serials.putAll(part.serials));
    int count = parts.stream().mapToInt(Applied::count).sum();
    return new Applied(count, serials, parts.isEmpty() ? null : parts.getLast().refusal);
  }

  Applied refused(Refusal reason) {
    return new Applied(count, serials, reason);
  }
}
