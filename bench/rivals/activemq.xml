<beans xmlns="http://www.springframework.org/schema/beans" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
       xsi:schemaLocation="http://www.springframework.org/schema/beans http://www.springframework.org/schema/beans/spring-beans-2.0.xsd
                           http://activemq.apache.org/schema/core http://activemq.apache.org/schema/core/activemq-core.xsd">
  <!-- Everything that costs time and is not needed to filter and deliver is off. -->
  <broker xmlns="http://activemq.apache.org/schema/core" persistent="false" useJmx="false" advisorySupport="false"
          enableStatistics="false">
    <destinationPolicy>
      <policyMap>
        <policyEntries>
          <policyEntry topic=">" enableAudit="false" expireMessagesPeriod="0"/>
        </policyEntries>
      </policyMap>
    </destinationPolicy>
    <transportConnectors>
      <transportConnector name="openwire" uri="tcp://127.0.0.1:14616?wireFormat.tightEncodingEnabled=false"/>
    </transportConnectors>
  </broker>
</beans>
