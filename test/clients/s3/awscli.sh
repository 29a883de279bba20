# The AWS CLI syncs a tree up through one front-end and down through another.
a() { aws --endpoint-url "$S3_A" "$@"; }
b() { aws --endpoint-url "$S3_B" "$@"; }

mkdir -p up/{deep/er,'spaces and+signs%',日本語}
for i in {1..100}; do head -c $((i * 997)) /dev/urandom >"up/deep/$i"; done
head -c 20M /dev/urandom >up/deep/er/multipart
touch up/deep.empty 'up/spaces and+signs%/a&b=c?' up/日本語/ü

a s3 mb s3://awscli
a s3 sync --quiet up s3://awscli/tree
[[ -z $(b s3 sync --dryrun up s3://awscli/tree) ]]

echo changed >up/deep/1
rm -r up/deep/2 up/日本語
b s3 sync --quiet --delete up s3://awscli/tree
a s3 mv --quiet --recursive s3://awscli/tree s3://awscli/moved
[[ $(b s3 ls s3://awscli/ | xargs) == 'PRE moved/' ]]
b s3 sync --quiet s3://awscli/moved down
diff -r up down

b s3 cp - s3://awscli/streamed <up/deep/er/multipart
a s3 cp s3://awscli/streamed - | cmp - up/deep/er/multipart
a s3 rb --force s3://awscli >/dev/null
