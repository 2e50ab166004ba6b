package interisland.directory;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import interisland.federation.Federation;
import interisland.state.Command;

/** Changes to what an island knows of its federation. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface DirectoryCommand extends Command<Boolean> {
  /** Takes on these parties and this plan. The result says whether anything differed. */
  record Replace(Federation federation) implements DirectoryCommand {}
}
