# Each recipe of docs/backup.md takes a tree with links, odd names and rewritten files into a new cluster.
unset AWS_CA_BUNDLE
export RCLONE_CONFIG=/dev/null RCLONE_RETRIES=1
follow=("$REPO/test/clients/follow" "$REPO/docs/backup.md")

"$SHOAL" up --dir new --frontends 1 --drive-size 256MiB --buffer-size 32MiB --base-port 0 >up.log 2>&1 &
trap 'kill $!; wait' EXIT
until [[ -f new/cluster.json ]]; do kill -0 $! && sleep 0.1; done
of_new() { jq -r "$1" new/cluster.json; }

# on_linux FUNCTION runs it where the old cluster is /mnt/0, and the new one /mnt/1.
on_linux() {
	declare -f fill rewrite by_tar >functions.sh
	"$REPO/test/clients/with-linux-nfs" "$PORT_A,$(of_new '.frontends[0].nfs | split(":")[1]')" / -- \
		bash -euxo pipefail -c "source $PWD/functions.sh; $1"
}

fill() {
	mkdir -p "$1"/step-{1,2} && cd "$1"
	for rank in 0 1 2; do echo "step 1" >step-1/rank-$rank; done
	echo "step 2" >step-2/rank-0
	echo "rate 1" >config
	echo composed >$'caf\xc3\xa9'
	echo decomposed >$'cafe\xcc\x81'
	echo odd >'a+b & <c> 100%'
	ln -s step-1 latest
	ln -s .. step-1/top
	ln -s step-1/rank-0 first
}

rewrite() {
	cd "$1"
	echo "rate 2" >config
	echo "step 1, again" >first # The link stays as it was.
	echo odder >'a+b & <c> 100%'
	ln -sfn step-2 latest
}

by_tar() {
	export PROJECT=/mnt/0/tree RESTORED=/mnt/1/by-tar BACKUP=$1 NEXT=v2
	"$REPO/test/clients/follow" "$REPO/docs/backup.md" tar untar
	describe() { (cd "$1" && find . -mindepth 1 -printf '%p %y %m %U:%G %s %n %T@ %l\n' | sort); }
	diff <(describe "$PROJECT") <(describe "$RESTORED")
	diff -r --no-dereference "$PROJECT" "$RESTORED"
}

export TOP=/tree
"$SHOAL" project add "$TOP" --cluster "$CLUSTER"
on_linux 'fill /mnt/0/tree'
ENDPOINT=$S3_B LAST= NEXT=v1 BACKUP=$PWD/disk timeout 120 "${follow[@]}" snapshot rclone-remote rclone
on_linux 'rewrite /mnt/0/tree'
ENDPOINT=$S3_B LAST=v1 NEXT=v2 BACKUP=$PWD/disk timeout 120 "${follow[@]}" snapshot rclone-remote rclone
on_linux "by_tar $PWD"

AWS_ACCESS_KEY_ID=$(of_new .access_key) AWS_SECRET_ACCESS_KEY=$(of_new .secret_key) ENDPOINT=$(of_new '.frontends[0].s3')
export ENDPOINT
CLUSTER=new/cluster.json BACKUP=$PWD/disk RESTORED=by-rclone "${follow[@]}" rclone-remote rclone-restore
aws --endpoint-url "$ENDPOINT" s3 sync --quiet s3://by-rclone restored

# A link to a file comes back as a copy of it, and other links are left out.
(fill expected)
(rewrite expected)
rm expected/{latest,step-1/top}
diff -r expected restored
