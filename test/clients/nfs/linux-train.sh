# The example resumes on one mount from a checkpoint that it saved on the other.
train() { OMP_NUM_THREADS=1 /usr/bin/python3 "$REPO/examples/train.py" "$@"; }

train "$A" --steps 4 --checkpoint-every 2
train "$B" --steps 6 >resumed
grep 'starting after step 4' resumed
