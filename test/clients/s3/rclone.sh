# rclone copies a tree through one front-end, and checks it through another.
unset AWS_CA_BUNDLE
cat >rclone.conf <<END
[a]
type = s3
provider = Other
env_auth = true
endpoint = $S3_A

[b]
type = s3
provider = Other
env_auth = true
endpoint = $S3_B
END
export RCLONE_CONFIG=$PWD/rclone.conf RCLONE_RETRIES=1 RCLONE_LOW_LEVEL_RETRIES=1

mkdir -p up/{a,a-b,'c d'}
for i in {1..1100}; do echo "$i" >"up/a/$i"; done # more than one page
head -c 12M /dev/urandom >up/a-b/multipart
head -c 1M /dev/urandom >'up/c d/e+f'

rclone copy --transfers 16 --s3-upload-cutoff 5M up a:rclone
rclone check up b:rclone
rclone check --fast-list --download --s3-list-version 2 up b:rclone

rclone moveto a:rclone/a-b/multipart a:rclone/a/multipart
mv up/a-b/multipart up/a/
echo 0 >up/a/1
rclone check up b:rclone && exit 1
rclone sync up b:rclone
rclone check up a:rclone
rclone purge a:rclone
