# boto3 as it comes, with no configuration: presigned URLs, shared and public buckets, tags and lifecycle.
for uid in 1000 1001; do
	"$SHOAL" key create "user$uid" --cluster "$CLUSTER" --uid $uid --gid $uid --grant shared=read-write --json >$uid.json
done
"${PYTHON:-/usr/bin/python3}" - <<'END'
import datetime, json, os, subprocess, time, urllib.error, urllib.request
import boto3, botocore

env = os.environ
def connect(endpoint, uid):
    key = json.load(open(f"{uid}.json"))
    return boto3.client("s3", endpoint_url=env[endpoint], aws_access_key_id=key["id"], aws_secret_access_key=key["secret"])
def error(call, **arguments):
    try:
        call(Bucket="shared", **arguments)
    except botocore.exceptions.ClientError as e:
        return e.response["Error"]
def fetch(url, method="GET", body=None, **headers):
    if body is not None:
        headers.setdefault("Content-Type", "")  # or urllib would add one that was not signed
    try:
        answer = urllib.request.urlopen(urllib.request.Request(url, body, headers, method=method))
    except urllib.error.HTTPError as e:
        answer = e
    return answer.status, answer.read(), answer.headers
def presign(operation, expires=3600, **arguments):
    return alice.generate_presigned_url(operation, {"Bucket": "shared", **arguments}, ExpiresIn=expires)
def keys():
    return [o["Key"] for o in bob.list_objects_v2(Bucket="shared").get("Contents", [])]

alice, bob = connect("S3_A", 1000), connect("S3_B", 1001)
alice.create_bucket(Bucket="shared")
alice.put_object(Bucket="shared", Key="run/empty", Body=b"", Tagging="kind=scratch")
bob.put_object(Bucket="shared", Key="run/a b+ü?", Body=b"odd")
assert error(bob.get_object, Key="run/empty", Range="bytes=0-")["ActualObjectSize"] == "0"

url = presign("get_object", Key="run/a b+ü?", ResponseContentDisposition='attachment; filename="a b"')
assert "AWSAccessKeyId=" in url
status, body, headers = fetch(url)
assert (status, body, headers["Content-Disposition"]) == (200, b"odd", 'attachment; filename="a b"')
assert fetch(url, "DELETE")[0] == fetch(url.replace("run/", "ran/"))[0] == fetch(url + "&tagging")[0] == 403
assert fetch(presign("get_object", expires=-5, Key="run/empty"))[0] == 403
assert fetch(presign("list_objects", Prefix="run/"))[0] == 400  # its prefix is not signed
url = presign("put_object", Key="up", ContentType="text/plain", Metadata={"step": "7"})
assert fetch(url, "PUT", b"sent", **{"Content-Type": "text/plain", "x-amz-copy-source": "shared/run/empty"})[0] == 403
assert fetch(url + "&x-amz-copy-source=shared/run/empty", "PUT", b"sent", **{"Content-Type": "text/plain"})[0] == 403
assert fetch(url, "PUT", b"sent", **{"Content-Type": "text/plain"})[0] == 200
assert bob.head_object(Bucket="shared", Key="up")["Metadata"] == {"step": "7"}
upload = alice.create_multipart_upload(Bucket="shared", Key="parts", Tagging="kind=keep")["UploadId"]
etag = fetch(presign("upload_part", Key="parts", UploadId=upload, PartNumber=1), "PUT", b"part")[2]["ETag"]
alice.complete_multipart_upload(Bucket="shared", Key="parts", UploadId=upload, MultipartUpload={"Parts": [{"PartNumber": 1, "ETag": etag}]})
assert bob.get_object_tagging(Bucket="shared", Key="parts")["TagSet"] == [{"Key": "kind", "Value": "keep"}]

stranger = boto3.client("s3", endpoint_url=env["S3_B"], config=botocore.config.Config(signature_version=botocore.UNSIGNED))
assert error(stranger.get_object, Key="up")["Code"] == "AccessDenied"
subprocess.run([env["SHOAL"], "key", "grant", "anonymous", "shared=read", "--cluster", env["CLUSTER"]], check=True)
assert stranger.get_object(Bucket="shared", Key="up")["Body"].read() == b"sent"
assert error(stranger.delete_object, Key="up")["Code"] == "AccessDenied"
alice.put_object(Bucket="shared", Key="up", Body=b"public", ACL="public-read")
assert alice.get_object_acl(Bucket="shared", Key="up")["Grants"][0]["Grantee"]["Type"] == "Group"

scratch = {"Key": "kind", "Value": "scratch"}
bob.put_object_tagging(Bucket="shared", Key="up", Tagging={"TagSet": [scratch]})
past = datetime.datetime(2020, 1, 1, tzinfo=datetime.timezone.utc)
rules = [{"ID": "scratch", "Status": "Enabled", "Filter": {"Tag": scratch}, "Expiration": {"Date": past}}]
assert error(bob.put_bucket_lifecycle_configuration, LifecycleConfiguration={"Rules": rules})["Code"] == "AccessDenied"
alice.put_bucket_lifecycle_configuration(Bucket="shared", LifecycleConfiguration={"Rules": rules})
assert bob.get_bucket_lifecycle_configuration(Bucket="shared")["Rules"] == rules
deadline = time.monotonic() + 300
while keys() != ["parts", "run/a b+ü?"]:
    assert time.monotonic() < deadline, keys()
    time.sleep(0.5)
END
