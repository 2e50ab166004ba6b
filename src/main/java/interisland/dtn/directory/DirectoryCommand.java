package interisland.dtn.directory;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import interisland.cluster.state.Command;
import interisland.federation.Federation;
import interisland.federation.Party;
import interisland.federation.plan.Contact;
import java.util.List;

/**
 * Changes to what an island knows of its federation. Each gives true if it changed anything. An
 * authority's reach every party; {@code local} ones, which any island may make, go no further.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface DirectoryCommand extends Command<Boolean> {
  /** Takes on these parties and this plan in place of all that is known, here only. */
  record Replace(Federation federation) implements DirectoryCommand {}

  /**
   * Adds a file's parties, or changes their entries.
   *
   * @param replaceKeys whether to take a known party's keys, and nothing else of its entry. A local
   *     order also takes the entries, deeds and plan that are newer in the file
   */
  record Introduce(Federation file, boolean replaceKeys, boolean local)
      implements DirectoryCommand {}

  /**
   * Adds a site with its link, and leaves the rest of the plan as it is.
   *
   * @param address where this island's gateways send it bundles
   */
  record AddSite(Party site, List<Contact> link, String address) implements DirectoryCommand {}

  record Remove(String party, boolean local) implements DirectoryCommand {}

  record SetPlan(List<Contact> contacts, boolean local) implements DirectoryCommand {}

  /** Begins a rotation to this key, in the form of {@link PartyKey#privateText}. */
  record Rotate(String privateKey) implements DirectoryCommand {
    @Override
    public String toString() {
      return "Rotate";
    }
  }

  /** Retires the old key now; with force, even if some parties do not know the new one. */
  record Retire(boolean force) implements DirectoryCommand {}

  /** The leader's: takes a rotation's next step, and sends these parties what they lack. */
  record Tend(List<String> parties) implements DirectoryCommand {}

  /** The leader's: sends all statements to these silent neighbours, which may have lost them. */
  record Remind(List<String> parties) implements DirectoryCommand {}

  /**
   * The word of an operator or a data folder that a restored island with no fleet has forgotten no
   * site.
   */
  record NoFirstSite() implements DirectoryCommand {}
}
