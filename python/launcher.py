#!python
"""Runs the program of this script's name, which lies in the package beside its libraries."""

import os
import signal
import sys
from importlib.util import find_spec

package = os.path.dirname(find_spec("poolkv").origin)
program = os.path.join(package, "bin", os.path.basename(sys.argv[0]))
signal.signal(signal.SIGPIPE, signal.SIG_DFL)  # Python ignores it, and the program would too.
os.execv(program, [program, *sys.argv[1:]])
