package interisland.node.gateway;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import interisland.cluster.state.Command;

/** What the {@link OrderHistory} is told. Each gives the order's number. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface OrderCommand extends Command<Long> {
  /**
   * An order is about to be carried out.
   *
   * @param token the name of the token that gave it
   * @param from the caller's address
   * @param node the gateway that took it
   */
  record Given(String order, String token, String from, String node) implements OrderCommand {}

  record Ended(long number, String outcome) implements OrderCommand {}
}
