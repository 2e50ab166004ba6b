package interisland.node.recovery;

import interisland.tools.lab.Release;

class UpgradeFrom06IT extends LoneUpgradeIT {
  UpgradeFrom06IT() {
    super(Release.FORMAT_6);
  }
}
