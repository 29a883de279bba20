# docs/backup.md copies a bucket out and back: by way of another store, and of a directory.
unset AWS_CA_BUNDLE
export RCLONE_CONFIG=$PWD/rclone.conf RCLONE_RETRIES=1 ENDPOINT=$S3_A TOP=/precious BACKUP_CLUSTER=$CLUSTER
printf '[elsewhere]\ntype = s3\nprovider = Other\nenv_auth = true\nendpoint = %s\n' "$S3_B" >rclone.conf

# back_up copies what has changed since $BACKUP was last brought up to date, and restores it all.
declare -A last
runs=0
back_up() {
	runs=$((runs + 1))
	"$SHOAL" project add "$TOP" --cluster "$CLUSTER"
	LAST=${last[$BACKUP]-} NEXT=v$runs "$REPO/test/clients/follow" "$REPO/docs/backup.md" snapshot rclone-remote rclone rclone-restore &&
		last[$BACKUP]=v$runs
}

mkdir -p 'original/step 7'
head -c 12M /dev/urandom >'original/step 7/model.pt'
echo '{}' >original/config
touch original/empty
rclone copy --s3-upload-cutoff 5M --metadata --metadata-set step=7 --metadata-set content-type=text/x-odd original elsewhere:precious
export EXPENDABLE='btime atime mode uid gid'

BACKUP=elsewhere:vault RESTORED=from-vault back_up
BACKUP=$PWD/disk RESTORED=from-disk back_up

rclone check --download original elsewhere:from-vault
rclone check --download original elsewhere:from-disk
describe() { rclone lsjson --recursive --files-only --metadata "$1" | jq -c 'map([.Path, .ModTime, .Metadata.step, .MimeType]) | sort'; }
describe elsewhere:from-vault | grep '"7","text/x-odd"'
diff <(describe elsewhere:precious) <(describe elsewhere:from-vault)

# The copies have no modes, so a stranger may read none of them. Nothing is sent to a bucket that may be open.
"$SHOAL" key create stranger --uid 2000 --gid 2000 --grant '*=read' --id STRANGERSTRANGER --secret-stdin --cluster "$CLUSTER" <<<"$AWS_SECRET_ACCESS_KEY"
as_stranger() { AWS_ACCESS_KEY_ID=STRANGERSTRANGER aws --endpoint-url "$S3_A" s3 cp "s3://$1/config" -; }
as_stranger precious
for copy in vault from-vault from-disk; do
	if as_stranger $copy; then exit 1; fi
done
[[ $(stat --format %a disk) == 700 ]]
if BACKUP_CLUSTER= BACKUP=elsewhere:unclosed RESTORED=unclosed back_up || rclone lsf elsewhere:unclosed; then
	exit 1
fi

# A name that has been left out must not close the whole cluster.
if BACKUP=elsewhere: RESTORED=unnamed back_up || BACKUP=elsewhere:vault RESTORED= "$REPO/test/clients/follow" "$REPO/docs/backup.md" rclone-remote rclone-restore; then
	exit 1
fi
as_stranger precious

# rclone takes another path for large keys. Here that is from 5 MiB, in place of 250.
RCLONE_MULTI_THREAD_CUTOFF=5M BACKUP=$PWD/large RESTORED=large back_up
describe elsewhere:large | jq -e '.[] | select(.[0] == "step 7/model.pt") | .[2:] == ["7", "text/x-odd"]'

# A key gets other metadata, and keeps its bytes. No other is sent again.
copies() { stat --format %i 'disk/step 7/model.pt' && rclone lsl --use-server-modtime 'elsewhere:vault/step 7'; }
before=$(copies)
rclone copyto --ignore-times --metadata --metadata-set step=8 --metadata-set content-type=text/x-even original/config elsewhere:precious/config
for backup in elsewhere:vault "$PWD/disk"; do
	BACKUP=$backup RESTORED=relabelled back_up
	describe elsewhere:relabelled | grep '"8","text/x-even"'
	rclone delete elsewhere:relabelled
done
[[ $(copies) == "$before" ]]

# A key loses its metadata.
rclone copyto --ignore-times original/config elsewhere:precious/config
BACKUP=$PWD/disk RESTORED=unlabelled back_up
[[ $(rclone lsjson --stat --metadata elsewhere:unlabelled/config | jq .Metadata.step) == null ]]

# A backup that fails half-way leaves the last one whole.
head -c 12M /dev/urandom >next
rclone copyto next 'elsewhere:precious/step 7/model.pt'
if RCLONE_MAX_TRANSFER=1M RCLONE_LOW_LEVEL_RETRIES=1 BACKUP=$PWD/disk RESTORED=cut-short back_up; then
	exit 1
fi
diff --recursive original disk

# The next one makes up for that, and copes with a newline in a key.
mv next 'original/step 7/model.pt'
aws --endpoint-url "$S3_A" s3api put-object --bucket precious --key $'two\nlines' --body original/config
BACKUP=$PWD/disk RESTORED=made-up back_up
cmp {original,disk}/'step 7/model.pt'
rclone check --download elsewhere:precious elsewhere:made-up

# A key is put again with the same bytes, so that only its time differs from that of its copy.
headers() { rclone lsjson --stat --metadata "$1" | jq -c '.Metadata | [."cache-control", ."content-language"]'; }
modified() { rclone lsjson --stat "$1" | jq -r .ModTime; }
for year in 2001 2002; do
	touch -d "$year-07-01" original/config
	rclone copyto --ignore-times --header-upload 'Cache-Control: no-store' --header-upload 'Content-Language: fi' original/config elsewhere:headed/config
	TOP=/headed BACKUP=elsewhere:headed-vault RESTORED=headed-back back_up
	[[ $(headers elsewhere:headed-vault/config) == '["no-store","fi"]' ]]
	[[ $(headers elsewhere:headed-back/config) == '["no-store","fi"]' ]]
	[[ $(modified elsewhere:headed-vault/config) == "$year"-* ]]
	[[ $(modified elsewhere:headed-back/config) == "$year"-* ]]
done

# A final slash means the same project. A backup whose snapshot is missing, or goes meanwhile, fails.
follow_page() { "$REPO/test/clients/follow" "$REPO/docs/backup.md" "$@"; }
TOP=/headed/ BACKUP=$PWD/slashed LAST= NEXT=slashed follow_page snapshot rclone-remote rclone
cmp {original,slashed}/config
if TOP=/headed BACKUP=$PWD/unmade LAST= NEXT=unmade follow_page rclone-remote rclone; then
	exit 1
fi
rclone copyto original/config elsewhere:headed/new
mkdir pruning
cat >pruning/rclone <<END
#!/bin/sh
"$SHOAL" snapshot delete /headed pruned --cluster "$CLUSTER"
exec "$(command -v rclone)" "\$@"
END
chmod +x pruning/rclone
if PATH=$PWD/pruning:$PATH TOP=/headed BACKUP=$PWD/slashed LAST=slashed NEXT=pruned follow_page snapshot rclone-remote rclone; then
	exit 1
fi

# A backup fails if rclone has left out a key's metadata. It copies the rest.
unset EXPENDABLE
put() { aws --endpoint-url "$S3_A" s3api put-object --bucket tiered --body original/config "$@"; }
rclone mkdir elsewhere:tiered
put --key gold --metadata tier=gold,step=7,mtime=1.5
put --key owned --metadata uid=alice
"$SHOAL" project add /tiered --cluster "$CLUSTER"
export TOP=/tiered LAST= NEXT=v1
follow_page snapshot
left_out() { sed -n 's/^left out: //p' complaints | jq -r '.path + " " + .name + " " + .value' | sort | paste -s; }
if BACKUP=elsewhere:tiered-vault follow_page rclone-remote rclone 2>complaints; then
	exit 1
fi
[[ $(left_out) == '/tiered/gold x-amz-meta-tier gold' ]]
if EXPENDABLE=tier BACKUP=$PWD/tiered follow_page rclone-remote rclone 2>complaints; then
	exit 1
fi
[[ $(left_out) == '/tiered/owned x-amz-meta-uid alice' ]]
cmp original/config tiered/owned
EXPENDABLE='tier uid' BACKUP=$PWD/tiered follow_page rclone-remote rclone

# An mtime in milliseconds is a number, but too large for rclone.
put --key dated --metadata mtime=1700000000000
NEXT=v2
follow_page snapshot
if EXPENDABLE='tier uid' BACKUP=$PWD/tiered follow_page rclone-remote rclone 2>complaints; then
	exit 1
fi
[[ $(left_out) == '/tiered/dated x-amz-meta-mtime 1700000000000' ]]
