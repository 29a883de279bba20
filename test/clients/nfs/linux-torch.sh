# PyTorch saves a checkpoint through one front-end, and loads it through the other.
/usr/bin/python3 - <<'PYTHON'
import os
import torch

a, b = os.environ["A"], os.environ["B"]
for step in range(2):  # the second replaces the first
    saved = {f"layer{i}": torch.rand(1024, 1024) for i in range(4)}
    torch.save(saved, f"{a}/partial.pt")
    os.rename(f"{a}/partial.pt", f"{a}/model.pt")

    os.listdir(b)  # opening a directory revalidates the names that the client has cached
    loaded = torch.load(f"{b}/model.pt")
    assert loaded.keys() == saved.keys()
    assert all(torch.equal(loaded[name], saved[name]) for name in saved)
PYTHON
