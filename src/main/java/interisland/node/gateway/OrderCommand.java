package interisland.node.gateway;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import interisland.cluster.state.Command;
import interisland.dns.Name;
import interisland.origin.update.Lease;
import java.util.List;

/** What the {@link OrderHistory} is told. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface OrderCommand extends Command<Object> {
  /**
   * An order, as the history shows it.
   *
   * @param token the name of the token that gave it
   * @param from the caller's address
   * @param node the gateway that took it
   */
  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
  record Given(String order, String token, String from, String node) {}

  /**
   * An order is about to be carried out. Gives its number. It counts as a change of the zones that
   * it names, even if it alters nothing.
   */
  record Begun(Given given, Lease lease, List<Name> zones) implements OrderCommand {}

  /**
   * An order's first command, which is refused if another order, or an update of these zones, has
   * overtaken it. Gives that command's result.
   */
  record First(Lease lease, List<Name> zones, byte[] command) implements OrderCommand {}

  record Ended(long number, String outcome) implements OrderCommand {}

  /** A backup has been saved and read back. */
  record BackedUp() implements OrderCommand {}
}
