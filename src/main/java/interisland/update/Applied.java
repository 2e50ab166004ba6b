package interisland.update;

import interisland.dns.Name;
import interisland.health.Refusal;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How far a list of transactions got.
 *
 * @param count how many, from the first, are saved, those that changed nothing included
 * @param serials each zone's serial after the last of those
 * @param refusal why the next was not; after UNAVAILABLE, later ones may have been saved too
 */
public record Applied(int count, Map<Name, Integer> serials, @Nullable Refusal refusal) {
  static final Applied NONE = new Applied(0, Map.of(), null);

  Applied then(Applied next) {
    Map<Name, Integer> merged = new LinkedHashMap<>(serials);
    merged.putAll(next.serials);
    return new Applied(count + next.count, merged, next.refusal);
  }

  Applied refused(Refusal reason) {
    return new Applied(count, serials, reason);
  }
}
