# The example, resumed through another front-end, ends as a run on a local disk does.
train() { OMP_NUM_THREADS=1 /usr/bin/python3 "$REPO/examples/train.py" "$@"; }

train s3://train --endpoint "$S3_A" --steps 20
train s3://train --endpoint "$S3_B" --steps 40 >resumed
grep 'starting after step 20' resumed
train local --steps 40
aws --endpoint-url "$S3_A" s3 sync --quiet s3://train fetched
diff -r local fetched
