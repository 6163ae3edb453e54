"""Records the parts of the release of an engine that this Python imports, as those of a tested one.

Usage: python scripts/record_parts.py ENGINE. `make test-release-ENGINE-VERSION` must then pass.
"""

import json
import sys
from pathlib import Path

from poolkv.integrations._parts import TESTED_PARTS, installed_parts
from poolkv.integrations._versions import version_of

(engine,) = sys.argv[1:]
file = Path(__file__).parents[1] / "python/poolkv/integrations" / TESTED_PARTS.name
table = json.loads(file.read_text())
releases = table[engine] | {version_of(engine).partition("+")[0]: installed_parts(engine)}
table[engine] = dict(sorted(releases.items(), key=lambda each: [*map(int, each[0].split("."))]))
file.write_text(json.dumps(table, indent=1) + "\n")
