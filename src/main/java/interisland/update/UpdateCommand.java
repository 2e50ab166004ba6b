package interisland.update;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import interisland.state.Command;
import java.util.List;

/** What the log carries for updates. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface UpdateCommand extends Command<List<Object>> {
  /**
   * Independent requests, with a result for each. One that starts with {@link #TRANSACTIONS} holds
   * {@link Transaction}s to its end and gives {@link Applied}; one that starts with {@link
   * #DYNAMIC} holds a {@link DynamicUpdate} and gives its rcode.
   */
  record Requests(List<byte[]> requests) implements UpdateCommand {
    static final int TRANSACTIONS = 1;
    static final int DYNAMIC = 2;
  }
}
