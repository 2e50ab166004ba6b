package interisland.node.recovery;

import interisland.tools.lab.Release;

class UpgradeFrom07IT extends LoneUpgradeIT {
  UpgradeFrom07IT() {
    super(Release.FORMAT_7);
  }
}
