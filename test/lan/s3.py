"""A small S3 client, which can send a request and not wait for its answer."""
import hashlib, hmac, http.client, os, sys, time
def signed(conn, method, path, body):
    stamp = time.strftime('%Y%m%dT%H%M%SZ', time.gmtime())
    head = {'host': f'{conn.host}:{conn.port}', 'x-amz-content-sha256': hashlib.sha256(body).hexdigest(), 'x-amz-date': stamp}
    scope, key = f'{stamp[:8]}/us-east-1/s3/aws4_request', ('AWS4' + os.environ['AWS_SECRET_ACCESS_KEY']).encode()
    text = '\n'.join([method, path, '', *(f'{k}:{v}' for k, v in head.items()), '', ';'.join(head), head['x-amz-content-sha256']])
    for step in *scope.split('/'), '\n'.join(['AWS4-HMAC-SHA256', stamp, scope, hashlib.sha256(text.encode()).hexdigest()]):
        key = hmac.digest(key, step.encode(), 'sha256')
    head['authorization'] = f"AWS4-HMAC-SHA256 Credential={os.environ['AWS_ACCESS_KEY_ID']}/{scope}, SignedHeaders={';'.join(head)}, Signature={key.hex()}"
    return head
def send(conn, method, path, body=b''):
    conn.request(method, path, body, signed(conn, method, path, body))
def call(conn, *request):
    send(conn, *request)
    answer = conn.getresponse()
    return answer.status, answer.read()
def connect(host):
    return http.client.HTTPConnection(host, 9000, timeout=30)
