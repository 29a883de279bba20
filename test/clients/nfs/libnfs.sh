# libnfs and the AWS CLI see one namespace, through different front-ends.
url() { echo "nfs://127.0.0.1/$1?version=3&nfsport=$PORT_A&mountport=$PORT_A"; }
s3() { aws --endpoint-url "$S3_B" s3 "$@"; }
head -c 20000001 /dev/urandom >large # the CLI sends it in parts
echo small >small

s3 mb s3://shared
for file in large small; do
	s3 cp --quiet $file s3://shared/deep/er/$file
	nfs-cat "$(url shared/deep/er/$file)" | cmp $file -

	nfs-cp $file "$(url shared/deep/$file)"
	nfs-cp "$(url shared/deep/$file)" $file.copy
	cmp $file $file.copy
	s3 cp s3://shared/deep/$file - | cmp $file -
done

listed_by_nfs() { nfs-ls -R "$(url shared)" | awk '/^-/ {print $5, $6}' | sort; }
listed_by_s3() { s3 ls --recursive s3://shared | awk '{print $3, $4}' | sort; }
(($(listed_by_nfs | wc -l) == 4))
diff <(listed_by_nfs) <(listed_by_s3)

s3 rm --quiet --recursive s3://shared/deep/er
(($(listed_by_nfs | wc -l) == 2))
