package interisland.origin.serial;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import interisland.cluster.state.Command;
import interisland.dns.Name;
import java.util.List;
import java.util.SortedMap;

/** What the log carries for {@link SerialGuard}. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface ShownCommand extends Command<List<Name>>
    permits Rewind, ShownCommand.HadShown {
  /**
   * The replicas' last versions in a data folder which a restore replaced. It gives the apexes at
   * which that is news.
   */
  record HadShown(SortedMap<Name, LastShown> versions) implements ShownCommand {}
}
