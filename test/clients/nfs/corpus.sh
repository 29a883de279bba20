# The PyTorch example is stopped half-way through a sample, and is run again. PyTorch itself is not needed for that.
/usr/bin/python3 - "$REPO/examples/pytorch/train.py" <<'EOF'
import runpy
import sys
from pathlib import Path
from unittest import mock

torch = mock.MagicMock()
torch.distributed.get_rank.return_value = 0
torch.distributed.get_world_size.return_value = 1
sys.modules["torch"] = torch
for name in ["", ".checkpoint", ".checkpoint.state_dict", ".device_mesh", ".tensor", ".tensor.parallel"]:
    sys.modules["torch.distributed" + name] = torch.distributed
example = runpy.run_path(sys.argv[1])


def save_half(_, path):
    path.write_text("half")
    raise KeyboardInterrupt


corpus = Path("corpus")
torch.save = save_half
try:
    example["make_corpus"](corpus)
except KeyboardInterrupt:
    pass
torch.save = lambda _, path: path.write_text("whole")
example["make_corpus"](corpus)
assert [path.read_text() for path in corpus.iterdir()] == ["whole"] * example["SAMPLES"]
EOF
