package interisland.replication.partial.ask;

import interisland.dns.Name;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A name that this island has asked another for, or will ask.
 *
 * @param sentAt the mission time of its request, or 0 while that is queued
 */
public record AwaitedName(Name name, long sentAt) {
  /** A page, and where the next starts, or 0 after the last. */
  public record Some(List<AwaitedName> names, long next) {}

  /**
   * Reads a page of the names awaited from an origin, which is null if it was never asked. The
   * state loop calls.
   */
  public static Some read(@Nullable Origin origin, long from, int limit) {
    List<Outstanding.Listed> page =
        origin == null ? List.of() : origin.outstanding.read(from, Long.MAX_VALUE, limit);
    return new Some(
        page.stream().map(each -> new AwaitedName(each.name(), each.wanted().sentAt())).toList(),
        page.size() < limit ? 0 : page.getLast().place() + 1);
  }
}
