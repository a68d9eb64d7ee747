# See stomp_clients_test.py.
require 'stomp'

host, port, name, count, version = ARGV
headers = { 'client-id' => name }
headers.update('accept-version' => version, 'host' => host) if version
passcode = ENV.fetch('WEIR_PASSCODE')
broker = { host: host, port: port.to_i, login: 'any', passcode: passcode, ssl: !passcode.empty? }
link = Stomp::Connection.new(hosts: [broker], reliable: false, connect_headers: headers)
link.subscribe("/topic/#{name}", 'id' => '1', 'ack' => 'client', 'activemq.subscriptionName' => 'inbox')
count.to_i.times do
  message = link.receive
  puts message.body.unpack1('H*')
  link.ack(message.headers[version == '1.2' ? 'ack' : 'message-id'], 'subscription' => '1')
end
link.publish('/topic/done', name, 'receipt' => 'sent')
exit 1 unless link.receive.command == 'RECEIPT'
link.disconnect
