<!-- Hadoop's shell refuses to start without this file. -->
<configuration />
