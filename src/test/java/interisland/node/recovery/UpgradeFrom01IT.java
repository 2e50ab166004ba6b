package interisland.node.recovery;

import interisland.tools.lab.Release;

class UpgradeFrom01IT extends UpgradeIT {
  UpgradeFrom01IT() {
    super(Release.FORMAT_1);
  }
}
